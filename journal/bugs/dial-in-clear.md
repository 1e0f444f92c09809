# A dialled venue's password crossed the network in clear

- **Found by** the project's own records.
- **Showed as:** `--tls` was off by default.
- **Cause:** the default.
- **Fix:** the command that adds a dial sets `tls` for any host but loopback, unless it is given `--no-tls`. Sessions that are configured already stay as they are.
- **Test:** `DialOptionsTest`.
- **Cost:** a venue with no TLS needs that option.
