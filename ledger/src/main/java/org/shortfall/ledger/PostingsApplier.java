package org.shortfall.ledger;

import java.util.Arrays;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;

/** Takes a batch of postings row by row. This is the hot path: a row makes no object and hashes no text. */
final class PostingsApplier {
    private static final Verdict UNKNOWN_ID = Verdict.refused("it uses a name's id that the shard never gave out");

    private final NameTables names;
    private final Progress progress;
    private final Bookings bookings;
    private final Reports reports;

    PostingsApplier(Sections state, Bookings bookings, Reports reports) {
        this.reports = reports;
        names = state.names;
        progress = state.progress;
        this.bookings = bookings;
    }

    void apply(Postings postings, Verdicts verdicts) {
        boolean fills = postings.type() == Postings.Type.FILLS;
        int[] accounts = ids(postings, NameSpace.ACCOUNT);
        int[] books = ids(postings, NameSpace.BOOK);
        int[] instruments = ids(postings, NameSpace.INSTRUMENT);
        int[] sources = fills ? ids(postings, NameSpace.SOURCE) : accounts;
        int[] fingerprints = fills ? fingerprints(postings, accounts, books, instruments) : accounts;
        for (int row = 0; row < postings.size(); row++) {
            progress.nextInput();
            Verdict verdict;
            if ((accounts[row] | books[row] | instruments[row] | sources[row]) < 0) {
                verdict = UNKNOWN_ID;
            } else if (fills) {
                verdict = bookings.fill(
                        sources[row],
                        postings.sequence(row),
                        fingerprints[row],
                        accounts[row],
                        books[row],
                        instruments[row],
                        postings.quantity(row),
                        postings.price(row),
                        postings.timeNs(row));
                if (verdict.outcome() == Outcome.SAVED) {
                    reports.afterFill(sources[row], postings.sequence(row));
                }
            } else {
                verdict = bookings.opening(accounts[row], books[row], instruments[row], postings.quantity(row));
            }
            verdicts.set(row, verdict, accounts[row]);
        }
    }

    /** Each is a long chain of multiplications. In a loop of their own, those of many rows overlap. */
    private static int[] fingerprints(Postings fills, int[] accounts, int[] books, int[] instruments) {
        int[] fingerprints = new int[fills.size()];
        for (int row = 0; row < fingerprints.length; row++) {
            fingerprints[row] = Bookings.fingerprint(
                    accounts[row], books[row], instruments[row], fills.quantity(row), fills.price(row));
        }
        return fingerprints;
    }

    /** A column's ids, with each literal added to the table once, and {@link Names#UNKNOWN} for an id past its end. */
    private int[] ids(Postings postings, NameSpace space) {
        Names table = names.of(space);
        int known = table.size();
        int[] ofLiteral = new int[postings.literalCount()];
        Arrays.fill(ofLiteral, Names.UNKNOWN);
        int[] ids = new int[postings.size()];
        for (int row = 0; row < ids.length; row++) {
            int ref = postings.ref(space, row);
            if (ref < 0 && ofLiteral[~ref] == Names.UNKNOWN) {
                ofLiteral[~ref] = table.intern(postings.literal(ref));
            }
            ids[row] = ref < 0 ? ofLiteral[~ref] : ref < known ? ref : Names.UNKNOWN;
        }
        return ids;
    }
}
