# A relayed watermark overtook the report of what it lacked

- **Found by:** `AnyCopyTest`, run on thousands of seeds by the developer of the price desk (a model).
- **How it showed:** A copy returned with a short image, and an instrument that it left out was fresh at an old price for a moment.
- **Cause:** The report and the watermark are separate messages. The reverse race let a report that ended a lack overtake the tick that ended it.
- **Fix:** A watermark waits until a new lack has been reported twice. A lack is reported until the tick that ends it is journaled, for up to 150 ms. A watermark that leaps just after its copy's mention waits up to 100 ms. A leader's copy that is far behind the best names nothing, which also ends a loop of drops and mentions beside dead copies.
- **Test:** `AnyCopyTest.soItIsWhenAWatermarkOvertakesTheReportOfWhatItLacks`.
- **Cost:** That copy's watermark is up to 50 ms older just after it begins to lack something. If both reports are lost, the next follows in 25 ms.
