package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.market.FrozenMarket;
import org.shortfall.ledger.market.PriceChain;
import org.shortfall.model.Expiry;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;

/** Instruments that their feeds have never named, and those that have expired unsettled. */
class SilentInstrumentsTest {
    private final Desk desk =
            new Desk(stock("X", 100), account("A", 0), account("B", 0), new OpeningPosition("A", "", "X", 1));

    @Test
    void onlyItsOwnFeedsMentionEndsTheDoubtOnAnInstrument() {
        desk.tick("X", "101", 1);
        desk.rig.apply(Inputs.epoch(0, 102, 2 * Desk.SECOND));
        mention("opra");
        desk.restart();
        assertThat(staleReasons("A")).containsExactly(neverPriced("main"));
        assertThat(staleReasons("B")).isEmpty();

        mention("main");
        desk.restart();
        desk.send(stock("X", 99));
        assertThat(staleReasons("A")).isEmpty();
    }

    @Test
    void aDisputedMarkIsStaleThroughMentionsAndARestoreUntilItsNextTick() {
        Epoch priced = Inputs.epoch(0, 102, Desk.SECOND);
        desk.rig.apply(priced);
        mention("main");
        dispute(priced.marks());
        desk.restart();
        desk.rig.apply(priced);
        mention("main");
        assertThat(desk.rig.disputed.stream()).containsExactly(0);
        assertThat(staleReasons("A")).singleElement().asString().contains("another price than 102");

        desk.rig.apply(Inputs.epoch(0, 101, 2 * Desk.SECOND));
        assertThat(desk.rig.disputed.stream()).isEmpty();
        mention("main");
        assertThat(staleReasons("A")).isEmpty();
    }

    @Test
    void aLaterPriceFromAFileEndsTheDisputeToo() {
        Epoch priced = Inputs.epoch(0, 102, Desk.SECOND);
        desk.rig.apply(priced);
        dispute(priced.marks());
        desk.tick("X", "101", 2);
        mention("main");

        assertThat(staleReasons("A")).isEmpty();
    }

    @Test
    void aDisputeThatATickHasOvertakenFlagsNobody() {
        desk.rig.apply(Inputs.epoch(0, 101, 2 * Desk.SECOND));
        mention("main");
        dispute(Inputs.epoch(0, 102, Desk.SECOND).marks());

        assertThat(staleReasons("A")).isEmpty();
    }

    @Test
    void anInstrumentThatItsFeedsImageDropsIsUnpricedUntilItIsNamed() {
        mention("main");
        drop("opra");
        assertThat(staleReasons("A")).isEmpty();
        drop("main");
        desk.restart();
        assertThat(staleReasons("A")).map(Reason::cause).containsExactly(Reason.Cause.NEVER_PRICED);
        mention("main");
        assertThat(staleReasons("A")).isEmpty();
    }

    @Test
    void aChangeOfFeedNeedsTheNewFeedsMentionUnlessItIsManual() {
        mention("main");
        desk.send(onFeed("X", "lse"));
        mention("main");
        assertThat(staleReasons("A")).containsExactly(neverPriced("lse"));
        desk.send(onFeed("X", Instrument.MANUAL_FEED).withRisk(RiskTerms.ofGoodUntil(Long.MAX_VALUE)));
        assertThat(staleReasons("A")).isEmpty();
    }

    @Test
    void anUpgradeAwaitsTheMentionsThatTheOldJournalLacks() {
        desk.rig = new Rig(2, 1, Version.V1);
        desk.rig.apply(stock("X", 100), account("A", 0), new OpeningPosition("A", "", "X", 1));
        desk.rig.apply(Inputs.epoch(0, 102, 1));
        assertThat(staleReasons("A")).isEmpty();
        desk.rig.apply(new Activation(Version.V2));
        assertThat(staleReasons("A")).containsExactly(neverPriced("main"));
        mention("main");
        assertThat(staleReasons("A")).isEmpty();
    }

    @Test
    void aFeedThatNoInstrumentNamesGivesUpItsPlace() {
        IntStream.range(1, Limits.MAX_FEEDS).forEach(each -> desk.send(onFeed("S" + each, "typo" + each)));
        assertThat(desk.refusal(onFeed("X", "lse"))).contains("limit of 64 feeds");
        desk.send(onFeed("S7", "main"));
        desk.restart();
        assertThat(desk.send(onFeed("X", "lse"))).isEqualTo(Outcome.SAVED);
        desk.restart();
        mention("typo7");
        assertThat(staleReasons("A")).containsExactly(neverPriced("lse"));
        assertThat(desk.refusal(onFeed("S8", "typo7"))).contains("limit of 64 feeds");
    }

    @Test
    void inVersion7AContractIsFlaggedOnceItsExpiryDateHasEndedEverywhereUntilItIsSettled() {
        desk.rig = new Rig(2, 1, Version.V7);
        desk.rig.apply(stock("X", 100), account("A", 0), account("B", 0), new OpeningPosition("A", "", "X", 1));
        desk.send(putExpiring("2027-03-19"));
        desk.fill("B", "PUT", 1, "2", 1);
        at("2027-03-20T05:59:59Z");
        assertThat(desk.rig.margin("B").incomplete()).isFalse();
        assertThat(desk.rig.epochNeededAtNs)
                .isEqualTo(Instant.parse("2027-03-20T06:00:00Z").getEpochSecond() * Desk.SECOND);
        desk.restart();
        at("2027-03-20T06:00:00Z");
        assertThat(desk.rig.margin("B").reasons()).map(Reason::cause).containsExactly(Reason.Cause.UNSETTLED_EXPIRY);
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        desk.send(new Expiry("PUT", 0));
        assertThat(desk.rig.<FrozenMarket>await(desk.rig.ledger::market).doubts(1))
                .isEmpty();
    }

    @Test
    void theDoubtFollowsACorrectedDateAndACorrectedClock() {
        at("2027-03-22T12:00:00Z");
        desk.send(putExpiring("2026-03-19"));
        desk.fill("B", "PUT", 1, "2", 1);
        assertThat(desk.rig.margin("B").incomplete()).isTrue();
        desk.send(putExpiring("2027-03-22"));
        assertThat(desk.rig.margin("B").incomplete()).isFalse();
        at("2028-03-22T12:00:00Z");
        assertThat(desk.rig.margin("B").incomplete()).isTrue();
        at("2027-03-22T12:01:00Z");
        assertThat(desk.rig.margin("B").incomplete()).isFalse();
    }

    private void at(String time) {
        desk.clock(Instant.parse(time).getEpochSecond());
    }

    private static Instrument putExpiring(String date) {
        return new Instrument(
                "PUT",
                Kind.PUT,
                price("2"),
                100,
                "X",
                price("90"),
                LocalDate.parse(date),
                0,
                Rates.DEFAULT,
                Instrument.ALWAYS_LIQUID,
                "USD",
                "main");
    }

    private static Instrument onFeed(String name, String feed) {
        return Inputs.instrument(name, Kind.STOCK, 100, Rates.DEFAULT, "USD", feed);
    }

    private static Reason neverPriced(String feed) {
        return Reason.of(Reason.Cause.NEVER_PRICED).withInstrument("X").withFeed(feed);
    }

    private void mention(String feed) {
        desk.rig.apply(new Epoch(
                0, 0, 0, Epoch.KEEP_DATES, Marks.NONE, List.of(), List.of(new Mentions(feed, List.of(0, 999)))));
    }

    private void dispute(Marks marks) {
        desk.rig.apply(new PriceChain()
                .encode(
                        new Epoch(0, 0, 0, Epoch.KEEP_DATES, Marks.NONE, List.of(), List.of(), List.of(), marks),
                        true));
    }

    private void drop(String feed) {
        List<Mentions> drops = List.of(new Mentions(feed, List.of(0, 999)));
        desk.rig.apply(new PriceChain()
                .encode(new Epoch(0, 0, 0, Epoch.KEEP_DATES, Marks.NONE, List.of(), List.of(), drops), true));
    }

    private List<Reason> staleReasons(String account) {
        return desk.rig.read(account).staleReasons();
    }
}
