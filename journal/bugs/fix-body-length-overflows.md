# A BodyLength past 2^31 ended the node

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** About 100 bytes on the FIX port, with no Logon, ended the node with OutOfMemoryError.
- **Cause:** `SizeLimit` counted bytes, and left BodyLength to QuickFIX/J's decoder. There it wrapped round to a negative number, and the decoder gave
  out empty messages for ever.
- **Fix:** `Framer` cuts the bytes into messages, for accepted and dialled sessions, and checks the length as each digit is read. The engine's decoder
  sees only text, which it passes by. `SizeLimit` is gone.
- **Test:** `FramerTest`.
- **Cost:** A message that claims over 256 KiB closes its connection at once, and no longer when that many bytes have come.
