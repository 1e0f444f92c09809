# The checker took its own stall for a false age

- **Found by:** A developer (a model) who ran `CheckIT` while stopping its processes for up to 1.5 s at a time.
- **How it showed:** Once, `BROKEN FRESH`: an answer of the Java client with an age of 240 ms lacked a tick that was 969 ms old.
- **Cause:** The checker assumed that it looks at an answer within 500 ms of the client's ageing it. A stop of about 1.2 s in between gives those figures. The stops were not logged, so this fits and is not proved.
- **Fix:** Those 500 ms count only time in which the checker ran. An age must still hold at the start of its call.
- **Test:** `OwnDelayTest`.
- **Cost:** For half a second after its own stall, the checker can't see a false age in the Java client's stream.
