package org.shortfall.ledger.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.IdentityMatch;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;

/** Takes a batch of postings row by row. This is the hot path: a row makes no object and hashes no text. */
final class PostingsApplier {
    private static final Verdict UNKNOWN_ID = Verdict.refused("it uses a name's id that the shard never gave out");

    private static final Verdict JUST_FORGOTTEN = Verdict.refused(
            "its instrument expired long ago, and was forgotten while this was on its way: send it again");

    private static final int FETCHED_AT_ONCE = 256;

    private final NameTables names;
    private final TagCounter progress;
    private final Ownership ownership;
    private final Identities identities;
    private final Suspense suspense;
    private final Bookings bookings;
    private final Openings openings;
    private final Reports reports;
    private final ExecutionRows executions;

    // The columns of the batch in hand.
    private int[] accounts = {};
    private int[] books = {};
    private int[] instruments = {};
    private int[] sources = {};
    private int[] fingerprints = {};

    PostingsApplier(Sections state, Bookings bookings, Reports reports, ExecutionRows executions) {
        this.executions = executions;
        this.reports = reports;
        names = state.names;
        progress = state.progress;
        ownership = state.ownership;
        identities = state.identities;
        suspense = state.suspense;
        this.bookings = bookings;
        openings = state.openings;
    }

    /** The ids in the postings were looked up in this generation of the names. */
    void apply(Postings postings, int generation, Verdicts verdicts) {
        boolean mayBeOutdated = generation < names.instruments().generation();
        boolean fills = postings.type().isTrades();
        readColumns(postings);
        for (int row = 0; row < postings.size(); row++) {
            if (fills && row % FETCHED_AT_ONCE == 0) {
                bookings.fetch(accounts, instruments, row, Math.min(postings.size(), row + FETCHED_AT_ONCE));
            }
            progress.nextInput();
            Verdict verdict;
            if ((accounts[row] | books[row] | instruments[row] | (fills ? sources[row] : 0)) < 0) {
                verdict = UNKNOWN_ID;
            } else if (mayBeOutdated
                    && postings.ref(NameSpace.INSTRUMENT, row) >= 0
                    && names.instruments().generationOf(instruments[row]) > generation) {
                verdict = JUST_FORGOTTEN;
            } else if (!ownership.owns(accounts[row])) {
                verdict = Ownership.MOVED;
            } else if (postings.type() == Postings.Type.EXECUTIONS) {
                verdict = executions.refer(postings, row, sources[row], accounts[row], books[row], instruments[row]);
            } else if (fills) {
                verdict = fill(postings, row);
                if (verdict.outcome() == Outcome.SAVED) {
                    reports.afterFill(sources[row], postings.sequence(row));
                }
            } else {
                verdict = openings.take(
                        accounts[row],
                        books[row],
                        instruments[row],
                        postings.millionths(row),
                        postings.openingPrice(row));
            }
            verdicts.set(row, verdict, accounts[row]);
        }
    }

    /** Changes nothing. Returns null unless every row is a fill that is saved already, and not known to differ. */
    @Nullable
    RepeatedBatch judgeIfRepeats(Postings postings, int generation) {
        if (postings.type() != Postings.Type.FILLS
                || postings.literalCount() > 0
                || generation != names.instruments().generation()) {
            return null;
        }
        readColumns(postings);
        RepeatedBatch batch = new RepeatedBatch(postings.size());
        for (int row = 0; row < postings.size(); row++) {
            if ((accounts[row] | books[row] | instruments[row] | sources[row]) < 0 || !ownership.owns(accounts[row])) {
                return null;
            }
            IdentityMatch seen = identities.judge(sources[row], postings.sequence(row), fingerprints[row]);
            if (seen != IdentityMatch.SAME && seen != IdentityMatch.INDEXED) {
                return null;
            }
            // The node that took the original may have died before it booked a delivery that was waiting for it.
            if (suspense.awaitingHoldings().get(accounts[row])) {
                return null;
            }
            if (seen == IdentityMatch.INDEXED) {
                batch.lookUp(identities.lookup(sources[row], postings.sequence(row)), fingerprints[row]);
            }
            batch.verdicts().set(row, Verdict.DUPLICATE, accounts[row]);
        }
        return batch;
    }

    private Verdict fill(Postings fills, int row) {
        return bookings.fill(
                sources[row],
                fills.sequence(row),
                fingerprints[row],
                accounts[row],
                books[row],
                instruments[row],
                fills.millionths(row),
                fills.price(row),
                fills.timeNs(row));
    }

    private void readColumns(Postings postings) {
        makeRoomFor(postings.size());
        findIds(postings, NameSpace.ACCOUNT, accounts);
        findIds(postings, NameSpace.BOOK, books);
        findIds(postings, NameSpace.INSTRUMENT, instruments);
        if (postings.type().isTrades()) {
            findIds(postings, NameSpace.SOURCE, sources);
        }
        if (postings.type() == Postings.Type.FILLS) {
            takeFingerprints(postings);
        }
    }

    private void makeRoomFor(int rows) {
        if (rows > accounts.length) {
            accounts = new int[2 * rows];
            books = new int[accounts.length];
            instruments = new int[accounts.length];
            sources = new int[accounts.length];
            fingerprints = new int[accounts.length];
        }
    }

    /** Each is a long chain of multiplications. In a loop of their own, those of many rows overlap. */
    private void takeFingerprints(Postings fills) {
        for (int row = 0; row < fills.size(); row++) {
            fingerprints[row] = Bookings.fingerprint(
                    accounts[row],
                    books[row],
                    names.instruments().meaning(instruments[row]),
                    fills.millionths(row),
                    fills.price(row));
        }
    }

    /** A column's ids, with each literal added to the table once, and {@link Names#UNKNOWN} for an id past its end. */
    private void findIds(Postings postings, NameSpace space, int[] ids) {
        Names table = names.of(space);
        int known = table.size();
        int[] ofLiteral = new int[postings.literalCount()];
        Arrays.fill(ofLiteral, Names.UNKNOWN);
        for (int row = 0; row < postings.size(); row++) {
            int ref = postings.ref(space, row);
            if (ref < 0 && ofLiteral[~ref] == Names.UNKNOWN) {
                ofLiteral[~ref] = table.intern(postings.literal(ref));
            }
            ids[row] = ref < 0 ? ofLiteral[~ref] : ref < known ? ref : Names.UNKNOWN;
        }
    }
}
