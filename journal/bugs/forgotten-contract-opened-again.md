# A forgotten contract with no expiry could be opened again

- **Found by** the project's own records.
- **How it showed.** The first day's files defined it again, and its expiry was paid twice.
- **Cause.** Only its expiry date kept a forgotten contract out.
- **Fix.** The shard remembers the latest 65,536 that had none, and refuses their terms.
- **Test.** `ConsistentTermsTest.aForgottenContractWithNoExpiryIsNotOpenedAgain`.
- **Cost.** A later contract under such a name needs an expiry.
