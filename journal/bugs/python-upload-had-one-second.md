# A Python call failed if its upload took a second

- **Found by:** A tester of the client libraries (a model).
- **How it showed:** 100,000 fills over a link of 32 Mbit/s were given up at every site.
- **Cause:** urllib3 applies its connect timeout to each write, and wrote the body in one.
- **Fix:** A long body is written in blocks, each of which has the call's allowance for silence.
- **Test:** `test_an_upload_may_take_seconds`, which failed without the fix.
- **Cost:** A long call waits as long for a dark site's connection as for its reply. An upload that advances can outlast `timeout_s`.
