# Other figures under a saved number passed for a repeat, once in 4 billion

- **Found by** a reader of the project's own records (a model), who searched for two amounts that collide.
- **Showed as:** the second cash movement was a `duplicate`, with no flag.
- **Cause:** fingerprints were cut to 32 bits. A cash amount was also cut to 64 bits first.
- **Fix:** from version 5 all 64 bits are saved, for fills, cash, deliveries, busts and corrections. Each step of the hash is one to one, so two fills that differ in only one figure never collide.
  A stored value that fits an int is an old one, and is compared with the low half, so old files and snapshots need no conversion.
- **Test:** `FingerprintsTest`.
- **Cost:** 4 more bytes for each number in the fill index, and 8 more in memory.
- **Left:** the high half of what 0.4.0 saved is gone. Opening positions keep 32 bits, as neither a repeat nor a conflict changes a figure or a flag there.
