# A new shard's nodes all copied the one parent that had diverged

- **Found by** a tester of these fixes (a model).
- **How it showed.** Deposits that two of three parents had were gone at all three sites, and nothing logged a difference.
- **Cause.** A fork's files were never compared, and a child took the first that it found.
- **Fix.** A parent names its state hash beside the files, and a child takes only a state that two of them name.
- **Test.** `ForkFilesIT.aChildTakesOnlyAStateThatTwoOfItsParentsNodesHave`.
- **Cost.** A child waits for the second parent to write its files.
