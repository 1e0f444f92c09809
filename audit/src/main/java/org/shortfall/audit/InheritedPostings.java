package org.shortfall.audit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.statements.DatedPostings;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Amended;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Paid;
import org.shortfall.ledger.backoffice.statements.DatedPostings.PaidLate;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Posting;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Traded;
import org.shortfall.ledger.backoffice.statements.PostingSink;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.protocol.Smile;

/** The postings that a parent shard gathers for its child, from before their fork. Up to there the two have the same ids. */
final class InheritedPostings implements PostingSink {
    private record Taken(Posting posting, int generation) {}

    private record Message(
            List<Traded> trades, List<Amended> amendments, List<Paid> payments, List<PaidLate> latePayments) {}

    private final long cutOffNs;
    private final BitSet accounts;
    private final List<Taken> taken = new ArrayList<>();
    private @Nullable InstrumentNames names;

    InheritedPostings(long cutOffNs, BitSet accounts) {
        this.cutOffNs = cutOffNs;
        this.accounts = accounts;
    }

    @Override
    public long cutOffNs() {
        return cutOffNs;
    }

    @Override
    public boolean wants(int account) {
        return accounts.get(account);
    }

    @Override
    public void add(Posting posting, InstrumentNames then) {
        names = then;
        if (posting.isAfter(cutOffNs) && wants(posting.account())) {
            taken.add(new Taken(posting, generationOf(posting)));
        }
    }

    /** Call once the replay has reached the fork. It leaves out instruments that were forgotten by then. */
    byte[] encode() {
        Message message = new Message(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (Taken each : taken) {
            if (each.generation == generationOf(each.posting)) {
                switch (each.posting) {
                    case Traded trade -> message.trades.add(trade);
                    case Amended amended -> message.amendments.add(amended);
                    case Paid paid -> message.payments.add(paid);
                    case PaidLate late -> message.latePayments.add(late);
                }
            }
        }
        return Smile.encode(message);
    }

    static Stream<Posting> decode(byte[] bytes) {
        Message message = Smile.decode(bytes, Message.class);
        return Stream.of(message.trades, message.amendments, message.payments, message.latePayments)
                .flatMap(List::stream);
    }

    private int generationOf(Posting posting) {
        int instrument = DatedPostings.instrumentOf(posting);
        return instrument == Names.UNKNOWN || names == null ? 0 : names.generationOf(instrument);
    }
}
