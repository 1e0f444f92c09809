# A new listing under a reused ticker changed the old company

- **Found by** the project's own records.
- **How it showed.** The old company's holders got the new one's terms.
- **Cause.** A former symbol stays a name of its instrument.
- **Fix.** A row under it that states a `kind` and other terms is refused.
- **Test.** `ConsistentTermsTest.aNewListingUnderAFormerSymbolDoesNotChangeTheOldCompany`.
- **Cost.** A daily file of whole definitions must use the new symbol.
