package org.shortfall.ledger.identity;

/** Takes the originals that leave a ledger's memory. Called on the ledger's apply thread, so it must be quick. */
public interface OriginalSink {
    /** The shard may ask about these, and will never again ask about older ones. */
    void require(Span span);

    /** A full block, which nobody changes until the sink {@linkplain OriginalBlock#release releases} it. */
    void add(OriginalBlock block);
}
