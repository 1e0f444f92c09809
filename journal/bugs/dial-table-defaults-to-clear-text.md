# A dial table sent its password in clear

- **Found by:** a reviewer of the documents and the code (a model).
- **How it showed:** A `dial` table that was written by hand, and left out `tls`, spoke plain text to any host.
- **Cause:** The safe default was in the command, and not in the configuration.
- **Fix:** `FixDial` has the default: TLS unless the host is loopback. Refusing such a file was rejected, since every client reads it too, and would stop for a session that it never uses.
- **Test:** `FixDialTest`.
- **Cost:** A table that relied on the old default must state `tls = false`, or its session can't connect.
