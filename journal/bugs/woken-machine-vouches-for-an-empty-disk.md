# A replaced machine woke up and vouched for an empty disk

- **Found by:** A reviewer of the assumptions and known issues (a model).
- **How it showed:** With a site dark, a hung node was replaced, and its partner then lost its disk. The old process woke up, and the two served without the fills saved since.
- **Cause:** Only the lost disk knew of the replacement.
- **Fix:** `Standstill`: one of a pair that has stood still for a second meets no such disk until a partner that would remember has answered it. See [A member counts for what it holds](../what-a-member-holds.md). A process that was only cut off [has its own file](cut-off-machine-vouches-for-an-empty-disk.md).
- **Test:** `ReplacedMachineTest`, and `HUNG_MEETS_LOST_DISK` in the Spin model.
- **Cost:** A dark site, a pause of one survivor and the loss of the other's disk, all together, now need `attest`.
