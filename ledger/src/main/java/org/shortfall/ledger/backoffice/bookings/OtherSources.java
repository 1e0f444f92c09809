package org.shortfall.ledger.backoffice.bookings;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.legacy.TimesApart;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Trade;

/**
 * Finds a trade that is booked under two sources, or with and without its ExecID's leading zeros. Two venues may number their executions alike, and even fill the halves of an order
 * alike, so both stay booked, and an operator decides.
 */
record OtherSources(Sections state) {
    boolean areCompared() {
        return state.versions.has(RuleChange.TRADES_UNDER_TWO_SOURCES);
    }

    /** Follows the saving of one of a trade's names, and each correction. */
    void doubtIfBookedTwice(ExecutionId id) {
        if (!areCompared() || OrderFill.isMadeUp(id.execId())) {
            return;
        }
        Kept.Root own = state.reports.rootOf(id);
        if (own == null) {
            return;
        }
        List<Kept.Root> others = Stream.concat(
                        Stream.concat(Stream.of(id), new TradeIds(state).underOtherNames(id).stream())
                                .flatMap(
                                        spelt -> namesakes(spelt, id.tradeDate().toEpochDay()))
                                .flatMap(name -> Stream.ofNullable(state.reports.rootOf(name))),
                        onOtherDates(id, own.original().timeNs()).stream())
                .toList();
        others.stream()
                .filter(other -> areOne(own, other))
                .forEach(other -> doubt(
                        own, Wording.UNDER_OTHER_SOURCE, other.original().id().source()));
        int source = state.names.sources().id(id.source());
        state.paddings.note(source, id.execId());
        // No source means two trades by one number, so here the figures don't count.
        state.paddings
                .otherSpellings(source, id.execId())
                .filter(execId -> treatedAsRepeats(
                                new ExecutionId(id.source(), id.tradeDate(), execId, id.account(), id.side()), own)
                        .anyMatch(other ->
                                !other.original().id().equals(own.original().id())))
                .forEach(execId -> doubt(own, Wording.OTHERWISE_PADDED, execId));
    }

    /** The trades of which this one would be a repeat, if it had that name. */
    private Stream<Kept.Root> treatedAsRepeats(ExecutionId name, Kept.Root own) {
        return Stream.concat(
                Stream.ofNullable(state.reports.rootOf(name)),
                new OtherNames(state).onOtherDates(name, own.original().timeNs()).stream());
    }

    private void doubt(Kept.Root own, Wording how, String detail) {
        state.doubts.raise(
                state.names.accounts().id(own.original().account()),
                StoredReason.of(Reason.Cause.BOOKED_TWICE)
                        .withInput(own.original().id())
                        .withInstrument(own.original().instrument())
                        .withDetail(how, detail));
    }

    /** Other sources' trades of this ExecID and time under other dates. ExecIDs come round again, so here the time counts. */
    List<Kept.Root> onOtherDates(ExecutionId id, long timeNs) {
        return LongStream.of(state.reports.days())
                .filter(day -> areCompared()
                        && OtherNames.isOtherDate(day, id.tradeDate().toEpochDay(), timeNs))
                .boxed()
                .flatMap(day -> namesakes(id, day))
                .flatMap(name -> Stream.ofNullable(state.reports.rootOf(name)))
                .filter(other -> OtherNames.isSameTime(other.original().timeNs(), timeNs))
                .toList();
    }

    private Stream<ExecutionId> namesakes(ExecutionId id, long day) {
        return state.reports.otherSourcesOf(id.onDay(day)).stream()
                .filter(source -> !state.sessions.declared.areFirmsOfOneHub(source, id.source()))
                .map(source ->
                        new ExecutionId(source, LocalDate.ofEpochDay(day), id.execId(), id.account(), id.side()));
    }

    /** A file may give a trade as a correction has left it, and with no time or a rough one. One that is busted there has been moved to its new source. */
    private boolean areOne(Kept.Root own, Kept.Root other) {
        Trade ownNow = own.booked();
        Trade otherNow = other.booked();
        return ownNow != null
                && otherNow != null
                && own.original().exactQuantity().signum() != 0
                && (state.versions.has(RuleChange.EVERY_SOURCE_COMPARED)
                        || !TimesApart.areKnownApart(
                                own.original().timeNs(), other.original().timeNs()))
                && Stream.of(own.original(), ownNow)
                        .anyMatch(
                                trade -> haveSameFigures(trade, other.original()) || haveSameFigures(trade, otherNow));
    }

    private boolean haveSameFigures(Trade one, Trade other) {
        InstrumentNames names = state.names.instruments();
        return (one.instrument().equals(other.instrument())
                        || (names.id(one) == names.id(other) && state.versions.has(RuleChange.TRADES_UNDER_ANY_NAME)))
                && one.exactQuantity().equals(other.exactQuantity())
                && one.price() == other.price();
    }
}
