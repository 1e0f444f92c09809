# A SPAN file was refused for an empty spread

- **Found by:** A tester of outside formats (a model).
- **How it showed:** A file in NSE's shape did not load.
- **Cause:** Every spread needed two legs.
- **Fix:** One with none is passed over.
- **Test:** `SpanFileTest.whatTheSchemaAllowsIsRead`.
- **Cost:** None.
