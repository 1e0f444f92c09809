package org.shortfall.audit;

import java.util.function.Consumer;
import org.shortfall.ledger.identity.OriginalBlock;
import org.shortfall.ledger.identity.OriginalSink;
import org.shortfall.ledger.identity.Span;
import org.shortfall.ledger.state.ShardState;

/** Picks the blocks of one span out of the originals that a replay makes. */
final class LostOriginals implements OriginalSink {
    private final Span lost;
    private final Consumer<OriginalBlock> found;
    private long reached;
    private boolean isListening;

    LostOriginals(Span lost, Consumer<OriginalBlock> found) {
        this.lost = lost;
        this.found = found;
    }

    /** Returns false if the state has already let go of some of them. */
    boolean listensTo(ShardState state) {
        state.sections.identities.passOriginalsTo(this);
        isListening = reached <= lost.from();
        return isListening;
    }

    boolean hasAll() {
        return isListening && reached >= lost.to();
    }

    @Override
    public void require(Span span) {
        reached = span.to();
    }

    @Override
    public void add(OriginalBlock block) {
        if (block.span().overlaps(lost)) {
            found.accept(block);
        } else {
            block.release();
        }
    }
}
