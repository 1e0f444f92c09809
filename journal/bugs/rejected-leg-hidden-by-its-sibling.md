# A rejected leg was hidden by another with its ExecID

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** One of two futures under one ExecID was rejected. In either order the account lacked it, with no flag.
- **Cause:** Any trade with the identity ended the doubt, or kept it from being raised.
- **Fix:** The doubt keeps the report's size, price and contract. A trade that contradicts them leaves a doubt that only a dismissal ends. A first attempt sought the future by its own name, which forgives a wrong date, so it is sought by its root. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `SharedExecIdTest`.
- **Cost:** A report that is booked with a corrected size or price needs a dismissal.
