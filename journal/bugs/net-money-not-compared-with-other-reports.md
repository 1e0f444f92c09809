# The NetMoney of a correction or a capture was not compared with the charges that stood

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** Interest of 20,000 stayed after a correction whose NetMoney had none. A capture gave its fill's commission as a fee, and both were taken.
- **Cause:** The shard got no total if a capture's own charges explained its NetMoney, or if a correction stated no charge.
- **Fix:** It gets one for every correction and every charged capture. A capture's is kept for a fill that comes later.
- **Test:** `CorrectedChargesTest`.
- **Cost:** One note for such a capture, and one look-up for a charged fill that takes the general path.
