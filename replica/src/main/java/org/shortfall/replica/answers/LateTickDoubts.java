package org.shortfall.replica.answers;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.names.Names;
import org.shortfall.margin.rules.InstrumentReason;
import org.shortfall.model.Instrument;
import org.shortfall.model.Reason;

/** Has the workers mark the holders of the instruments for which the price desk has late ticks. Safe on any thread. */
public final class LateTickDoubts {
    private volatile @Nullable Ledger ledger;
    private final BitSet late = new BitSet();

    public synchronized void dropLedger() {
        ledger = null;
    }

    /** A new ledger starts with no doubts of this site's. */
    public synchronized void follow(Ledger restored) {
        ledger = restored;
        raise(restored, late.stream());
    }

    public synchronized void began(int[] instruments) {
        IntStream.of(instruments).forEach(late::set);
        Ledger books = ledger;
        if (books != null) {
            raise(books, IntStream.of(instruments));
        }
    }

    public synchronized void ended(int[] instruments) {
        IntStream.of(instruments).forEach(late::clear);
        Ledger books = ledger;
        if (books != null) {
            books.localDoubts().end(Reason.Cause.LATE_TICK, instruments);
        }
    }

    /** The id of the instrument that one of these doubts is about, or {@link Names#UNKNOWN}. */
    int instrumentOf(Reason doubt) {
        Ledger books = ledger;
        return books == null ? Names.UNKNOWN : books.names().instruments().id(doubt.instrument());
    }

    private static void raise(Ledger books, IntStream ids) {
        books.localDoubts()
                .raise(ids.boxed()
                        .<InstrumentReason>mapMulti((id, doubts) -> {
                            Instrument terms = books.terms(id);
                            if (terms != null) {
                                Reason reason = Reason.of(Reason.Cause.LATE_TICK)
                                        .withInstrument(terms.instrument())
                                        .withFeed(terms.feed());
                                doubts.accept(new InstrumentReason(id, reason));
                            }
                        })
                        .toList());
    }
}
