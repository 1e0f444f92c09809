# Posting back the listed terms cut a requirement

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** A bond needed 50,000 for 70,000 after `GET /v1/instruments` was posted back.
- **Cause.** Defaults were printed as if they had been stated, and a stated rate has no floor and no leverage.
- **Fix.** Only stated rates are printed.
- **Test.** `InputViewsTest`.
- **Cost.** A reader of that call must know the defaults.
