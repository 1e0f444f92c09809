# A few small frames ended a node

- **Found by** a tester of stress and bad input (a model).
- **Showed as:** seven connections that each named reference 2,097,151 ended a node with `OutOfMemoryError`.
- **Cause:** the dictionary is sized by the reference, and nothing bounded the sum over connections.
- **Fix:** its tables and names are counted before they are allocated. See [the budget](../callers-memory.md).
- **Test:** `CallersMemoryTest.sparseDictionariesAreCutOff`.
- **Tried and dropped:** taking references only in order. A client shares its numbers among its connections, so each sees them sparsely.
- **Cost:** none to speak of.
