# A parent's nodes could not start after two reshards

- **Found by:** a tester of recovery (a model).
- **How it showed:** after two reshards with no snapshot since, each node of the parent stopped at every start, with "Can't rename".
- **Cause:** the replay came to both forks, and wrote their files again. The second emptied the folder while the first's snapshot was still being written, and that could then not be published.
- **Fix:** a fork that takes the folder ends the work of the one that had it. Its files were about to be replaced anyway.
- **Test:** `TwoReshardsIT`.
- **Cost:** None.
