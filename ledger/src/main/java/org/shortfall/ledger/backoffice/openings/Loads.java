package org.shortfall.ledger.backoffice.openings;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** Flags each account from the notice that a load of its positions begins to the notice that it has ended. */
public final class Loads {
    /** When an account's latest load began, and those that have not ended, in the order in which they came. */
    public record Load(long startedNs, List<Open> open) {
        public boolean ended() {
            return open.isEmpty();
        }

        private void writeTo(ByteWriter out) {
            out.varint(startedNs).bool(ended());
            if (!open.equals(List.of(new Open(startedNs, NO_HOLDING)))) {
                open.forEach(each -> out.varint(each.startedNs).i64(each.firstHolding));
            }
        }

        private static Load read(ByteReader in) {
            long startedNs = in.varint();
            List<Open> open = new ArrayList<>();
            if (!in.bool() && in.remaining() == 0) {
                open.add(new Open(startedNs, NO_HOLDING));
            }
            while (in.remaining() > 0) {
                open.add(new Open(in.varint(), in.i64()));
            }
            return new Load(startedNs, List.copyOf(open));
        }
    }

    /** A holding is opened only once, so a later load that has this one's first is another attempt at it. */
    public record Open(long startedNs, long firstHolding) {
        private Phrase label() {
            return Phrase.of(Wording.LOAD, Times.toInstant(startedNs));
        }
    }

    private static final long NO_HOLDING = -1;

    public final ByAccount<Load> latest = new ByAccount<>(Load::writeTo, Load::read);

    private final Sections state;

    public Loads(Sections state) {
        this.state = state;
    }

    public Verdict take(LoadNotice notice) {
        int account = state.names.accounts().intern(notice.account());
        if (notice.endsOpening() && state.versions.has(RuleChange.OPENINGS_ARE_ENDED)) {
            return state.accounts.isDefined(account)
                    ? state.openingStages.end(account)
                    : state.openingStages.endEarly(account);
        }
        Load old = latest.get(account);
        if (old != null && notice.startedNs() <= old.startedNs) {
            if (!notice.ended()) {
                awaitPositions(account, old, notice.startedNs());
            }
            return notice.ended() && end(account, open -> open.startedNs == notice.startedNs())
                    ? Verdict.SAVED
                    : Verdict.DUPLICATE;
        }
        end(account, open -> open.firstHolding == NO_HOLDING);
        Load before = latest.get(account);
        List<Open> open = new ArrayList<>(before == null ? List.of() : before.open);
        if (!notice.ended()) {
            Open load = new Open(notice.startedNs(), NO_HOLDING);
            open.add(load);
            flag(account, load);
        }
        latest.put(account, new Load(notice.startedNs(), List.copyOf(open)));
        return Verdict.SAVED;
    }

    /** A notice that is dated before the last is a late copy, or comes from a slow clock. Only then do positions follow it. */
    private void awaitPositions(int account, Load old, long startedNs) {
        if (startedNs < old.startedNs
                && old.open.stream().noneMatch(open -> open.startedNs == startedNs)
                && state.versions.has(RuleChange.LOADS_FROM_SLOW_CLOCKS)) {
            end(account, open -> open.firstHolding == NO_HOLDING && open.startedNs < old.startedNs);
            List<Open> open = new ArrayList<>(Objects.requireNonNull(latest.get(account)).open);
            open.add(new Open(startedNs, NO_HOLDING));
            latest.put(account, new Load(old.startedNs, List.copyOf(open)));
        }
    }

    private void flag(int account, Open load) {
        state.doubts.raise(
                account,
                StoredReason.of(Reason.Cause.HALF_LOADED)
                        .withInput(load.label())
                        .withDetail(Wording.LOAD_AGAIN));
    }

    /** Follows each opening position, whatever becomes of it. */
    void sawOpening(int account, int book, int spelling) {
        Load load = latest.get(account);
        if (load == null || load.ended() || !state.versions.has(RuleChange.LOADS_END_APART)) {
            return;
        }
        long holding = (long) book << Integer.SIZE | spelling;
        Open last = load.open.getLast();
        if (last.firstHolding == NO_HOLDING) {
            List<Open> open = new ArrayList<>(load.open);
            open.set(open.size() - 1, new Open(last.startedNs, holding));
            latest.put(account, new Load(load.startedNs, List.copyOf(open)));
            if (last.startedNs < load.startedNs) {
                flag(account, last);
            }
        }
        end(account, open -> open.firstHolding == holding && open.startedNs < last.startedNs);
    }

    /** A statement of the whole account makes up for every load that was interrupted, and ends its opening. */
    public void end(int account) {
        var _ = state.openingStages.end(account);
        end(account, _ -> true);
    }

    /** Returns whether any was chosen. */
    private boolean end(int account, Predicate<Open> chosen) {
        Load load = latest.get(account);
        if (load == null || load.open.stream().noneMatch(chosen)) {
            return false;
        }
        load.open.stream()
                .filter(chosen)
                .forEach(open -> state.doubts.end(account, Reason.Cause.HALF_LOADED, open.label()));
        latest.put(
                account,
                new Load(
                        load.startedNs,
                        load.open.stream().filter(chosen.negate()).toList()));
        return true;
    }
}
