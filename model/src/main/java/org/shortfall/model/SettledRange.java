package org.shortfall.model;

/** Every number from {@code first} to {@code last} is saved in some shard, so each shard can store them as one run. */
public record SettledRange(String source, long first, long last) implements Input.ForEveryShard {
    public SettledRange {
        Limits.name("source", source);
        Limits.sequence(first);
        Limits.whole("last", Limits.sequence(last), first, Long.MAX_VALUE);
    }
}
