package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.simulator.Timeline.MS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.ledger.Inputs;
import org.shortfall.model.Answer;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Stated;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;

/** A quiet feed of many stocks. One account holds only the first, and another holds them all. */
class StaleByInstrumentTest {
    private static final int STOCKS = 30;
    private static final long OPENING = 1_000;

    private final Map<Machine, Long> sequences = new HashMap<>();
    private long requests = 100;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 50);
    }

    /** In about one seed in seven, the far site conflates a late tick that a read is waiting for. */
    @ParameterizedTest
    @MethodSource("seeds")
    void lateTicksMakeNobodyStaleWhileTheyCanBeJournaledEvenWithAMetroSiteDark(long seed) {
        Scenario.play(seed, s -> {
            open(s);
            s.a.losePower();
            s.run(1_000);
            List<Answer> others = new ArrayList<>();
            Map<Long, Answer> holders = new TreeMap<>();
            Map<Long, Answer> acknowledged = new TreeMap<>();
            List<Listing> lists = new ArrayList<>();
            for (long round = 1; round <= 40; round++) {
                long price = OPENING + round;
                List<FeedOutcome> taken = publish(
                        s,
                        s.c,
                        IntStream.range(1, STOCKS)
                                .mapToObj(id -> new Tick("S" + id, price * ONE, nowNs(s) - 400 * MS))
                                .toList());
                s.run(2);
                s.simulation.await("the site to take the ticks", () -> !taken.isEmpty());
                read(s.c, "one", others::add);
                read(s.c, "all", answer -> holders.put(price, answer));
                Records repeat = new Records(++requests, List.of(new OpeningPosition("all", "", "S0", 1)));
                s.c.call(service -> service.submit(
                        repeat,
                        true,
                        Reply.of(
                                receipt -> acknowledged.put(
                                        price, receipt.answers().answer(0, "all")),
                                _ -> {})));
                s.c.call(service ->
                        service.query(new Query.Shortfalls(10), Gate.after(1), Reply.of(lists::add, _ -> {})));
                s.run(18);
            }
            s.run(300);
            assertThat(others).hasSize(40).noneMatch(Answer::stale);
            assertThat(lists).hasSize(40).noneMatch(Listing::stale);
            for (Map<Long, Answer> answers : List.of(holders, acknowledged)) {
                assertThat(answers).hasSize(40).allSatisfy((price, answer) -> {
                    assertThat(answer.reasons()).isEmpty();
                    assertThat(answer.margin().equity().longValue())
                            .isGreaterThanOrEqualTo(OPENING + (STOCKS - 1) * price);
                });
            }
            s.a.start();
        });
    }

    @Test
    void aLateTickThatIsNotJournaledInTimeFlagsOnlyItsHolders() {
        Scenario.play(s -> {
            open(s);
            s.network.corruptTo(s.a.site, StaleByInstrumentTest::withoutMarks);
            publish(s, s.c, List.of(new Tick("S1", (OPENING + 1) * ONE, nowNs(s) - 400 * MS)));
            s.run(2);
            assertThat(read(s, s.c, "all").staleReasons())
                    .containsExactly(Reason.of(Reason.Cause.LATE_TICK)
                            .withInstrument("S1")
                            .withFeed("quiet"));
            assertThat(read(s, s.c, "one").stale()).isFalse();
            s.network.corruptTo(s.a.site, message -> message);
            s.run(1_200);
            assertThat(read(s, s.c, "all").stale()).isFalse();
            assertThat(read(s, s.a, "all").margin().equity()).isEqualByComparingTo("30001");
        });
    }

    /** The leader's tick is the same one, or a later one that supersedes it. */
    @ParameterizedTest
    @CsvSource({"1, 400", "2, 400", "1, 0", "2, 0"})
    void aReadWaitsForSlowWorkersToReachALateTickThatTheJournalBroughtFirst(int at, long leadersTickAgeMs) {
        Scenario.play(s -> {
            open(s);
            Machine site = s.simulation.machines.get(at);
            for (long price = OPENING + 1; price <= OPENING + 5; price++) {
                Tick late = new Tick("S0", price * ONE, nowNs(s) - 400 * MS);
                site.bookDelayNs = 15 * MS;
                s.run(20);
                publish(s, s.a, List.of(new Tick("S0", price * ONE, late.timeNs() + (400 - leadersTickAgeMs) * MS)));
                s.run(45);
                List<FeedOutcome> taken = publish(s, site, List.of(late));
                s.simulation.await("the site to take the tick", () -> !taken.isEmpty());
                List<Answer> answers = new ArrayList<>();
                read(site, "one", answers::add);
                s.run(15);
                site.bookDelayNs = 0;
                s.simulation.await("an answer", () -> !answers.isEmpty());

                assertThat(answers.getFirst().margin().equity().longValue()).isEqualTo(price);
                assertThat(answers.getFirst().reasons()).isEmpty();
                s.run(600);
            }
        });
    }

    @Test
    void aMistypedFeedConcernsOnlyHoldersAndOnlyUntilItIsCorrected() {
        Scenario.play(s -> {
            open(s);
            submit(
                    s,
                    stock("BY-HAND", Instrument.MANUAL_FEED).withRisk(RiskTerms.ofGoodUntil(Long.MAX_VALUE)),
                    new OpeningPosition("one", "", "BY-HAND", 1));
            assertThat(list(s).stale()).isFalse();

            submit(s, Stated.asEdit(stock("S1", "qiuet")));
            assertThat(read(s, s.b, "all").staleReasons()).map(Reason::cause).contains(Reason.Cause.NEVER_PRICED);
            assertThat(read(s, s.b, "one").stale()).isFalse();
            assertThat(list(s).stale()).isTrue();

            submit(s, Stated.asEdit(stock("S1", "quiet")));
            assertThat(read(s, s.b, "all").stale()).isFalse();
            assertThat(list(s).stale()).isFalse();
        });
    }

    @Test
    void mentionsOutlastARestartOfEveryNodeUntilAnImageLeavesThemOut() {
        Scenario.play(s -> {
            open(s);
            s.awaitSnapshots(s.b, 1);
            s.cutAllPower();
            s.simulation.awaitServing();
            s.run(500);
            assertThat(read(s, s.c, "all").staleReasons()).map(Reason::cause).containsOnly(Reason.Cause.LATE_FEED);

            sendImages(s, 1);
            s.run(200);
            assertThat(read(s, s.c, "one").stale()).isFalse();
            assertThat(read(s, s.c, "all").staleReasons()).map(Reason::cause).containsOnly(Reason.Cause.NEVER_PRICED);

            sendImages(s, STOCKS);
            s.run(200);
            assertThat(read(s, s.c, "all").stale()).isFalse();
        });
    }

    /** Turns either kind of relay between price desks into a harmless request to resend. */
    private static byte[] withoutMarks(byte[] message) {
        int code = 1 + Integer.BYTES;
        if (message[0] != 2 || message[code] < 5) {
            return message;
        }
        byte[] harmless = Arrays.copyOf(message, code + 2);
        harmless[code] = 4;
        harmless[code + 1] = 0;
        return harmless;
    }

    /** It would be compared with a part of the journal, and a correction in it would be lost. */
    @Test
    void aNodeTakesNoImageUntilItHasAppliedItsJournal() {
        Scenario.play(s -> {
            open(s);
            s.restart(s.c, () -> {});
            List<FeedOutcome> early = publish(s, s.c, true, List.of(new Tick("S0", (OPENING - 1) * ONE, 0)));
            s.simulation.await("the outcome", () -> !early.isEmpty());
            assertThat(early.getFirst().status()).isEqualTo(FeedOutcome.Status.GAP);

            s.simulation.awaitServing();
            List<FeedOutcome> later = publish(s, s.c, true, List.of());
            s.simulation.await("the outcome", () -> !later.isEmpty());
            assertThat(later).containsExactly(FeedOutcome.ACCEPTED);
        });
    }

    /** S1 becomes OLD, and S0 takes its ticker. The feed's images still have the old company's last tick under that ticker. */
    @Test
    void aPreviousOwnersTickDoesNotNameAListingThatAFileHasPriced() {
        Scenario.play(s -> {
            open(s);
            submit(s, new SymbolChange("S1", "OLD"));
            s.run(2_000);
            List<Tick> image = IntStream.range(0, STOCKS)
                    .mapToObj(id -> new Tick(id == 0 ? "OLD" : "S" + id, OPENING * ONE, nowNs(s) - 60_000 * MS))
                    .toList();
            submit(s, new SymbolChange("S0", "S1", nowNs(s) - 1_000 * MS));
            submit(s, new Tick("S1", (OPENING + 1) * ONE, nowNs(s) - 500 * MS));

            s.simulation.machines.forEach(machine -> publish(s, machine, true, image));
            s.run(1_000);
            assertThat(read(s, s.b, "one").staleReasons())
                    .extracting(Reason::cause)
                    .containsExactly(Reason.Cause.NEVER_PRICED);

            Tick own = new Tick("S1", (OPENING + 2) * ONE, nowNs(s));
            s.simulation.machines.forEach(machine -> publish(s, machine, List.of(own)));
            s.run(300);
            assertThat(read(s, s.b, "one").stale()).isFalse();
            assertThat(read(s, s.b, "one").margin().equity()).isEqualByComparingTo("1002");
        });
    }

    /** With one site down, the leader's heartbeats go on while its disk hangs, and nobody can replace it. */
    @Test
    void aPriceByHandIsStaleAfterItsTimeAlthoughNoEpochCanSaySo() {
        Scenario.play(s -> {
            submit(
                    s,
                    stock("NOTE", Instrument.MANUAL_FEED),
                    account("one", 0),
                    new OpeningPosition("one", "", "NOTE", 1));
            submit(s, new Tick("NOTE", OPENING * ONE, nowNs(s) - 20 * MS).goodUntil(nowNs(s) + 2_000 * MS));
            s.c.losePower();
            s.run(1_000);
            assertThat(read(s, s.b, "one").stale()).isFalse();

            s.a.diskStalledUntilNs = s.simulation.timeline.nowNs() + 3_000 * MS;
            s.run(1_200);
            assertThat(List.of(read(s, s.a, "one"), read(s, s.b, "one"))).allMatch(Answer::stale);

            s.c.start();
            s.run(4_000);
            assertThat(read(s, s.b, "one").staleReasons())
                    .extracting(Reason::cause)
                    .containsExactly(Reason.Cause.OLD_PRICE);
            submit(s, new Tick("NOTE", OPENING * ONE, nowNs(s) - 20 * MS).goodUntil(Long.MAX_VALUE));
        });
    }

    @ParameterizedTest
    @CsvSource({"manual, 50", "manual, 700", "quiet, 50", "quiet, 700"})
    void soItIsFromThatVeryMomentIfTheShardStallsJustBefore(String feed, int stallsEarlierMs) {
        Scenario.play(s -> {
            open(s);
            s.c.losePower();
            long untilNs = (nowNs(s) / (1_000 * MS) + 4) * 1_000 * MS;
            submit(s, stock("S0", feed));
            submit(s, new PriceOverride("S0", OPENING * ONE, "kim", "halted", nowNs(s)).goodUntil(untilNs));
            s.run((int) ((untilNs - nowNs(s)) / MS) - 1_000);
            assertThat(read(s, s.b, "one").stale()).isFalse();

            s.run((int) ((untilNs - nowNs(s)) / MS) - stallsEarlierMs);
            s.a.diskStalledUntilNs = s.simulation.timeline.nowNs() + 3_000 * MS;
            s.run(stallsEarlierMs + 1);
            assertThat(List.of(read(s, s.a, "one"), read(s, s.b, "one"))).allMatch(Answer::stale);

            s.c.start();
            s.run(5_000);
            submit(s, new PriceOverride("S0", OPENING * ONE, "kim", "halted", nowNs(s)).goodUntil(Long.MAX_VALUE));
        });
    }

    private void open(Scenario s) {
        List<Input> book =
                new ArrayList<>(List.of(account("one", 0), account("all", 0), new OpeningPosition("one", "", "S0", 1)));
        for (int id = 0; id < STOCKS; id++) {
            book.add(stock("S" + id, "quiet"));
            book.add(new OpeningPosition("all", "", "S" + id, 1));
        }
        sendImages(s, STOCKS);
        s.simulation.timeline.every(
                5 * MS, 5 * MS + 1, () -> s.simulation.machines.forEach(machine -> publish(s, machine, List.of())));
        submit(s, book.toArray(Input[]::new));
    }

    private void submit(Scenario s, Input... inputs) {
        s.simulation.submit(new Records(++requests, List.of(inputs)));
        s.run(200);
    }

    private static Instrument stock(String name, String feed) {
        return Inputs.instrument(name, Kind.STOCK, OPENING, Rates.DEFAULT, "USD", feed);
    }

    private void sendImages(Scenario s, int stocks) {
        List<Tick> image = IntStream.range(0, stocks)
                .mapToObj(id -> new Tick("S" + id, OPENING * ONE, nowNs(s) - 3_600_000 * MS))
                .toList();
        s.simulation.machines.forEach(machine -> publish(s, machine, true, image));
    }

    private List<FeedOutcome> publish(Scenario s, Machine machine, List<Tick> ticks) {
        return publish(s, machine, false, ticks);
    }

    private List<FeedOutcome> publish(Scenario s, Machine machine, boolean isImage, List<Tick> ticks) {
        long sequence = sequences.merge(machine, 1L, Long::sum);
        FeedMessage message = FeedMessage.whole("quiet", sequence, isImage, nowNs(s), Feed.columns(ticks));
        List<FeedOutcome> taken = new ArrayList<>();
        machine.call(service -> service.publish(message, taken::add));
        return taken;
    }

    private static Answer read(Scenario s, Machine machine, String account) {
        List<Answer> answers = new ArrayList<>();
        read(machine, account, answers::add);
        s.simulation.await("an answer", () -> !answers.isEmpty());
        return answers.getFirst();
    }

    private static void read(Machine machine, String account, Consumer<Answer> done) {
        machine.call(service -> service.read(
                AccountRefs.named(List.of(account)),
                Gate.after(0),
                Reply.of(rows -> done.accept(rows.answer(0, account)), _ -> {})));
    }

    private static Listing list(Scenario s) {
        return s.simulation.ask(
                s.b, "a list", (service, reply) -> service.query(new Query.Shortfalls(1), Gate.CONFIRMED, reply));
    }

    private static long nowNs(Scenario s) {
        return Timeline.START_WALL_NS + s.simulation.timeline.nowNs();
    }
}
