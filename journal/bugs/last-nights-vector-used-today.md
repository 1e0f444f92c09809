# Last night's vector passed for this morning's

- **Found by** the project's own records, and shown by a tester of prices and the margin engine (a model).
- **How it showed.** A seller needed 58,290 for 422,756, with no flag.
- **Cause.** A row with no `underlying_price` was tied to the present mark.
- **Fix.** Such a row is refused. Comparing it with the model instead would pass any small gap, and refuse vectors that rightly differ.
- **Test.** `ConsistentTermsTest.aVectorMustStateItsPrice`.
- **Cost.** Every `scenarios` file needs the column.
