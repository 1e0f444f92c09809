package org.shortfall.ledger.backoffice.bookings;

import static org.shortfall.ledger.snapshot.Hashes.mix;

import java.time.LocalDate;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.flags.Gaps;
import org.shortfall.ledger.core.TagCounter;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.core.Versions;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.IdentityMatch;
import org.shortfall.ledger.instruments.InstrumentTable;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.KeptReports;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Amendment;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.NumberedId;
import org.shortfall.model.Outcome;
import org.shortfall.model.ReportId;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Trade;
import org.shortfall.protocol.Original;
import org.shortfall.protocol.QuantityCode;

/** Takes in fills with text identities, busts and corrections: tells repeats, and saves each first sight. */
public final class Reports {
    private final NameTables names;
    private final TagCounter progress;
    private final InstrumentTable instruments;
    private final Identities identities;
    private final KeptReports kept;
    private final Suspense suspense;
    private final Bookings bookings;
    private final Amendments amendments;
    private final Repeats repeats;
    private final Versions versions;

    public Reports(Sections state, Bookings bookings) {
        names = state.names;
        progress = state.progress;
        instruments = state.instruments;
        identities = state.identities;
        kept = state.reports;
        suspense = state.suspense;
        this.bookings = bookings;
        versions = state.versions;
        versions.onActivation(RuleChange.CAPTURES_BY_EXEC_ID, () -> kept.markUpgrade(state.postings.presentNs()));
        versions.onActivation(RuleChange.GAPS_FLAG_EVERY_ACCOUNT, new Gaps(state)::flagEveryAccount);
        repeats = new Repeats(state);
        amendments = new Amendments(state, bookings, repeats);
    }

    public Verdict execution(Execution execution) {
        ExecutionId id = execution.id();
        int source = names.sources().intern(id.source());
        intern(execution);
        if (identities.isClosed(source)) {
            return Verdict.closed(id.source());
        }
        Kept before = kept.get(id);
        if (before != null) {
            boolean same = before instanceof Kept.Root root && saysTheSame(root.original(), execution);
            return same ? Verdict.DUPLICATE : repeats.conflict(id, execution);
        }
        kept.requireRoom(id);
        int instrument = bookings.instrumentOf(execution);
        if (instruments.refusesTrade(instrument, execution.price())) {
            return instruments.tradeRefusal(instrument);
        }
        if (suspense.isFull() && bookings.wouldWait(execution)) {
            return Suspense.FULL;
        }
        kept.put(id, Kept.Root.of(execution));
        bookings.place(progress.position(), bookings.toPlace(execution, instrument));
        amendments.applyThoseWaitingFor(id);
        dropSurplusDate();
        return Verdict.SAVED;
    }

    public boolean has(ExecutionId id) {
        return !kept.sightings(List.of(id)).isEmpty();
    }

    public Verdict amendment(Amendment amendment) {
        ReportId id = amendment.id();
        int source = names.sources().intern(id.source());
        int content = internAndFingerprint(amendment);
        Outcome seen = judge(id, source, content);
        if (seen != Outcome.SAVED) {
            return seen == Outcome.CONFLICT
                    ? repeats.conflict(id, amendment)
                    : Verdict.ofIdentity(seen, names.sources(), source);
        }
        kept.requireRoom(id);
        kept.requireRoom(amendment.target());
        Verdict verdict = amendments.take(progress.position(), amendment, content);
        if (verdict.outcome() == Outcome.SAVED && id instanceof NumberedId number) {
            identities.save(source, number.sequence(), content, Original.NO_TIME);
        }
        dropSurplusDate();
        return verdict;
    }

    /** An alias is kept as an amendment that changed nothing, so that whatever names it finds the trade. */
    public Verdict alias(ExecutionAlias alias) {
        names.sources().intern(alias.id().source());
        names.accounts().intern(alias.account());
        Kept.Link link = linkTo(alias.target());
        if (link == null) {
            return Verdict.refused(alias.target() + " is not booked");
        }
        if (kept.get(alias.id()) != null) {
            Kept.Link before = linkTo(alias.id());
            return before != null && before.root().equals(link.root())
                    ? Verdict.DUPLICATE
                    : repeats.conflict(alias.id(), alias);
        }
        kept.requireRoom(alias.id());
        kept.put(alias.id(), link);
        amendments.applyThoseWaitingFor(alias.id());
        return Verdict.SAVED;
    }

    private Kept.@Nullable Link linkTo(ExecutionId id) {
        return switch (kept.get(id)) {
            case Kept.Root _ -> new Kept.Link(0, 0, id, Rank.ORIGINAL);
            case Kept.Link link -> link;
            case Kept.Orphan _, Kept.Upgrade _ -> null;
            case null -> null;
        };
    }

    /**
     * Places a trade that has left suspense. If its symbol has changed hands, the trade was saved in the former owner,
     * so it is kept anew for a bust or correction to find in the present one.
     */
    public void placeAgain(long position, Trade trade) {
        bookings.place(position, trade);
        if (names.instruments().hasChangedHands(trade.instrument())) {
            kept.put(
                    trade.id(),
                    kept.get(trade.id()) instanceof Kept.Root root
                                    && root.rank().depth() > 0
                            ? new Kept.Root(root.original(), trade, root.rank())
                            : Kept.Root.of(trade));
        }
    }

    /** Follows each numbered fill that is saved. This is on the hot path, and mostly stops at one comparison. */
    public void afterFill(int source, long sequence) {
        if (suspense.awaitsNumber(sequence)) {
            amendments.applyThoseWaitingFor(new NumberedId(names.sources().name(source), sequence));
        }
    }

    /** A closed source's fills can no longer arrive or be amended. */
    public void afterClose(String source) {
        kept.dropSource(names.sources().id(source));
        abandon(target -> target.source().equals(source));
    }

    void dropSurplusDate() {
        LocalDate dropped = kept.dropSurplusDate();
        if (dropped != null) {
            abandon(target ->
                    target instanceof ExecutionId text && text.tradeDate().equals(dropped));
        }
    }

    /** The first version dropped amendments whose trades could no longer arrive. Now they wait for an operator. */
    private void abandon(Predicate<ReportId> isGone) {
        if (!versions.has(RuleChange.AMENDMENTS_WAIT)) {
            suspense.abandon(isGone);
        }
    }

    private Outcome judge(ReportId id, int source, int content) {
        if (identities.isClosed(source)) {
            return Outcome.REFUSED;
        }
        return switch (kept.get(id)) {
            case null -> id instanceof NumberedId number ? judge(source, number.sequence(), content) : Outcome.SAVED;
            case Kept.Link link -> link.content() == content ? Outcome.DUPLICATE : Outcome.CONFLICT;
            case Kept.Orphan orphan -> orphan.content() == content ? Outcome.DUPLICATE : Outcome.CONFLICT;
            case Kept.Root _, Kept.Upgrade _ -> Outcome.CONFLICT;
        };
    }

    /** Every amendment of an open source is kept, so a number that is taken and not kept belongs to something else. */
    private Outcome judge(int source, long sequence, int content) {
        if (!identities.isTaken(source, sequence)) {
            return Outcome.SAVED;
        }
        return versions.has(RuleChange.TAKEN_NUMBERS_CONFLICT)
                        || identities.judge(source, sequence, content) == IdentityMatch.DIFFERENT
                ? Outcome.CONFLICT
                : Outcome.DUPLICATE;
    }

    private boolean saysTheSame(Trade first, Trade second) {
        return first.book().equals(second.book())
                && names.instruments()
                        .everyMeaning(second.instrument())
                        .anyMatch(id -> id == names.instruments().id(first))
                && first.exactQuantity().equals(second.exactQuantity())
                && first.price() == second.price();
    }

    /** As with a fill, times are no part of the content. */
    private int internAndFingerprint(Amendment amendment) {
        names.accounts().intern(amendment.account());
        long hash = switch (amendment) {
            case ExecutionBust bust -> mix(2, bust.refExecId().hashCode());
            case ExecutionCorrection correction -> {
                String instrument = correction.instrument();
                int id = instrument.isEmpty()
                        ? Names.UNKNOWN
                        : names.instruments().spellings().intern(instrument);
                yield mix(
                        mix(
                                mix(mix(3, correction.refExecId().hashCode()), id),
                                QuantityCode.of(correction.exactSize())),
                        correction.price());
            }
            case FillBust bust -> mix(4, internAndFingerprintFill(bust));
            case FillCorrection correction ->
                mix(
                        mix(mix(5, internAndFingerprintFill(correction)), QuantityCode.of(correction.exactQuantity())),
                        correction.price());
        };
        return (int) hash;
    }

    private long internAndFingerprintFill(Amendment.OfFill amendment) {
        intern(amendment.fill());
        int source = names.sources().intern(amendment.target().source());
        // A repeat of the amendment must match whatever its name has come to mean.
        int spelling = names.instruments().spellings().id(amendment.fill().instrument());
        return mix(
                mix(bookings.fingerprint(amendment.fill(), spelling), source),
                amendment.target().sequence());
    }

    private void intern(Trade trade) {
        names.accounts().intern(trade.account());
        names.books().intern(trade.book());
        names.instruments().intern(trade.instrument());
    }
}
