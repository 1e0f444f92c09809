package org.shortfall.model;

/** Something that a shard's journal records. Each takes one position, and each is safe to send again. */
public sealed interface Input {
    /** Goes to the shard that holds its account. */
    non-sealed interface ForAccount extends Input {
        String account();
    }

    /** Goes to every shard, and has succeeded once all have it. */
    non-sealed interface ForEveryShard extends Input {}
}
