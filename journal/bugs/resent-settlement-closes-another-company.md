# A recovered shard's settlement closed the next owner of its ticker

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Shard 1 was recovered from before a ticker's reuse, and the old company's settlement was sent again. Shard 2 settled the new company.
- **Cause:** A carried expiry has only a name, which each shard read as it is now.
- **Fix:** The deciding shard carries it under a name that it has not seen change hands, and the others read such a name as its first owner's. See [the design](../names-and-joins.md).
- **Test:** `DatedNamesTest.aSettlementFromAShardThatHasLostTheReuseIsOfTheFirstOwner`.
- **Cost:** An instrument whose every name was another's needs an alias before it is settled.
