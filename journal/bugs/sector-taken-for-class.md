# A broker's column of sectors netted unrelated stocks

- **Found by** the project's own records.
- **How it showed.** Stocks with the same word in a column `class` netted in full.
- **Cause.** A file was refused only for a list of asset classes, such as Equity.
- **Fix.** A file can't put two stocks in any class that names no instrument. I first counted the cluster's stocks too, and so counted one with an alias twice. HTTP and Java callers may still send a fund before its index.
- **Test.** `FileCheckTest.twoStocksShareNoClassThatNamesNoInstrument`.
- **Cost.** Two share classes of one company must name one of them.
