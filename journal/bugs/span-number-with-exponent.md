# A SPAN file was refused for a number with an exponent

- **Found by:** A tester of outside formats (a model).
- **How it showed:** One `1.5E-05` refused the file.
- **Cause:** The pattern was narrower than the schema.
- **Fix:** An exponent of two digits is read.
- **Test:** `SpanFileTest.whatTheSchemaAllowsIsRead`.
- **Cost:** None.
