# Callers with no token used up a node's buffers

- **Found by** a tester of stress and bad input (a model).
- **Showed as:** 200 connections with unfinished first frames of up to 16 MiB made fills fail at that node.
- **Cause:** the greeting was read with the decoder for any frame.
- **Fix:** a frame may have 4 KiB until its sender is known, on the peer port too, which also keeps at most 256 sockets that have not greeted. Later unfinished frames are counted. See [the budget](../callers-memory.md).
- **Test:** `CallersMemoryTest.aStrangerThatAnnouncesALongFrameIsTurnedAwayAtOnce`.
- **Cost:** none.
