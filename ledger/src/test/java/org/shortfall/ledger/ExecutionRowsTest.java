package org.shortfall.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Executions.columns;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Account;
import org.shortfall.model.Alias;
import org.shortfall.model.Charge;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OrderFill;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Side;
import org.shortfall.model.Sighting;
import org.shortfall.model.SourceGap;
import org.shortfall.model.Split;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.ExecutionColumns;
import org.shortfall.protocol.FillDetails;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;

class ExecutionRowsTest {
    private static final LocalDate DAY = LocalDate.of(2026, 3, 2);

    /** Every name is known from the start, as columns and records would number new ones in different orders. */
    private static Desk desk(Version version) {
        return new Desk(
                version,
                Instrument.stock("ACME", 10 * ONE),
                Instrument.stock("BOLT", 10 * ONE),
                new Alias("BOLT", "BOLT.N"),
                Account.complete("A", Method.RULES, BigDecimal.TEN),
                Account.complete("B", Method.RULES, BigDecimal.TEN),
                new SettledRange("one", 0, 0),
                new SettledRange("two", 0, 0),
                new Execution(new ExecutionId("one", DAY, "first", "LATE", Side.BUY), "", "NEW", 1, 10 * ONE, 0));
    }

    private static Execution buy(String execId) {
        return new Execution(new ExecutionId("one", DAY, execId, "A", Side.BUY), "", "ACME", 5, 10 * ONE, 0);
    }

    @ParameterizedTest
    @CsvSource({"V5, DUPLICATE", "V6, SAVED"})
    void anOrdersFirstFillGetsAnAliasOnlyBeforeVersion6(Version version, Outcome ofAlias) {
        Desk desk = desk(version);
        List<OrderFill> fills = List.of(new OrderFill(buy("1"), "O"), new OrderFill(buy("2"), "O"));
        assertThat(desk.rig.apply(columns(fills)).outcomes()).containsOnly(Outcome.SAVED);
        assertThat(desk.rig.apply(columns(fills)).outcomes()).containsOnly(Outcome.DUPLICATE);
        assertThat(desk.quantity("A", "ACME")).isEqualTo(10);
        ExecutionId alias = OrderFill.firstFill(buy("1").id(), "O", Side.BUY);
        assertThat(desk.send(new ExecutionAlias(alias, "1"))).isEqualTo(ofAlias);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFillOfAnOrderThatVersion5BookedFromSummariesLeavesNoTrace(boolean isUpgraded) {
        Desk desk = desk(Version.V5);
        Execution choice = new Execution(OrderFill.fromSummaries(buy("1").id(), "O"), "", "ACME", 0, 10 * ONE, 0);
        desk.rig.apply(columns(List.of(choice)));
        desk.rig.apply(new Activation(isUpgraded ? Version.V6 : Version.V5));
        Applied applied = desk.rig.apply(columns(List.of(new OrderFill(buy("1"), "O"))));
        assertThat(applied.outcomes()).containsExactly(Outcome.REFUSED);
        assertThat(applied.reasons()).containsEntry(0, OrderFill.BOOKED_FROM_SUMMARIES);
        assertThat(desk.quantity("A", "ACME")).isZero();
        assertThat(desk.send(buy("1"))).isEqualTo(Outcome.SAVED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"V5", "V6"})
    void columnsLeaveTheSameStateAsRecords(Version version) {
        Set<Outcome> seen = EnumSet.noneOf(Outcome.class);
        for (int seed = 0; seed < 60; seed++) {
            Story story = new Story(new Random(seed));
            Desk byColumns = desk(version);
            Desk byRecords = desk(version);
            for (int step = 0; step < 40; step++) {
                List<Input> trades = story.trades();
                Applied expected = byRecords.rig.apply(trades.toArray(Input[]::new));
                Applied applied = byColumns.rig.apply(columns(trades));
                assertThat(applied.outcomes()).as("seed %d", seed).isEqualTo(expected.outcomes());
                assertThat(applied.reasons()).as("seed %d", seed).isEqualTo(expected.reasons());
                seen.addAll(applied.outcomes());
                Records other = new Records(step + 1, List.of(story.other()));
                assertThat(byColumns.rig.apply(other).outcomes())
                        .isEqualTo(byRecords.rig.apply(other).outcomes());
                if (step == 20) {
                    byColumns.restart();
                }
            }
            assertThat(byColumns.rig.snapshot().hash).as("seed %d", seed).isEqualTo(byRecords.rig.snapshot().hash);
        }
        assertThat(seen).containsExactlyInAnyOrder(Outcome.values());
    }

    @Test
    void fillsThatWereReadBeforeAChangeOfInstrumentsAreRefusedEvenAfterARestart() {
        Desk desk = desk(Version.V6);
        Postings first = columns(List.of(buy("1")));
        Postings second = columns(List.of(buy("2")));
        long copiedAt = desk.rig.apply(columns(List.of(buy("0")))).tag().position();
        first.executions().setCataloguePosition(copiedAt);
        second.executions().setCataloguePosition(copiedAt);

        desk.restart();
        assertThat(desk.rig.apply(first).outcomes()).containsExactly(Outcome.SAVED);
        desk.send(new Alias("ACME", "ACME.N"));
        desk.restart();

        assertThat(desk.rig.apply(second).reasons()).containsEntry(0, OrderFill.INSTRUMENTS_CHANGED);
        assertThat(desk.quantity("A", "ACME")).isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"BOLT, BOLT.N, REFUSED", "BOLT.N, BOLT, REFUSED", "BOLT, ACME, SAVED"})
    void aTradeIdIsKnownUnderEachNameOfItsInstrument(String first, String second, Outcome expected) {
        Desk desk = desk(Version.CURRENT);
        desk.rig.apply(withTradeId("one", "E1", first));

        ExecutionId asked = buy(OrderFill.ofTradeId("T1", second)).id();
        List<Sighting> seen = desk.rig.await(done -> desk.rig.ledger.sightings(List.of(asked), done));
        assertThat(seen)
                .hasSize(expected == Outcome.SAVED ? 0 : 1)
                .allMatch(each -> each.id().equals(asked));
        assertThat(desk.rig.apply(withTradeId("one", "E2", second)).outcomes()).containsExactly(expected);
    }

    @Test
    void twoReportsOfATradeThatAreBothBookedUnderTwoNamesFlagTheAccount() {
        Desk crossed = desk(Version.CURRENT);
        crossed.rig.apply(withTradeId("one", "E1", "BOLT"));
        Execution capture = new Execution(buy("R1").id(), "", "BOLT.N", 5, 10 * ONE, 0);
        crossed.rig.apply(capture, OrderFill.aliasByTradeId(capture, "T1"));
        assertThat(ContractDesk.doubts(crossed, "A")).contains(Reason.Cause.CONFLICT);

        Desk twoSources = desk(Version.CURRENT);
        twoSources.rig.apply(withTradeId("one", "E1", "BOLT"));
        twoSources.rig.apply(withTradeId("two", "E2", "BOLT.N"));
        assertThat(ContractDesk.doubts(twoSources, "A")).contains(Reason.Cause.BOOKED_TWICE);
    }

    private static Postings withTradeId(String source, String execId, String instrument) {
        Postings batch = columns(List.of(
                new Execution(new ExecutionId(source, DAY, execId, "A", Side.BUY), "", instrument, 5, 10 * ONE, 0)));
        batch.executions().details().setTradeId(0, "T1".getBytes(UTF_8), 0, 2);
        return batch;
    }

    @Test
    void tradeIdsAndChargesLeaveTheSameStateWhetherOrNotTheirRowsAreReferred() {
        for (int seed = 0; seed < 60; seed++) {
            Story story = new Story(new Random(seed));
            Desk cleared = desk(Version.V6);
            Desk referred = desk(Version.V6);
            // The trading core clears no fill while the postings are followed.
            referred.rig.ledger.pastMeanings().state().postings.follow(_ -> {});
            for (int step = 0; step < 40; step++) {
                Postings trades = withDetails(story.trades());
                Applied expected = referred.rig.apply(trades);
                Applied applied = cleared.rig.apply(trades);
                assertThat(applied.outcomes()).as("seed %d", seed).isEqualTo(expected.outcomes());
                assertThat(applied.reasons()).as("seed %d", seed).isEqualTo(expected.reasons());

                Records others = new Records(
                        step + 1,
                        Stream.concat(Stream.of(story.other()), story.aboutDetails().stream())
                                .toList());
                assertThat(cleared.rig.apply(others).outcomes())
                        .isEqualTo(referred.rig.apply(others).outcomes());
            }
            assertThat(cleared.rig.snapshot().hash).as("seed %d", seed).isEqualTo(referred.rig.snapshot().hash);
        }
    }

    @Test
    void aBookmarkThatIsSentAheadIsTakenOnlyBehindWholeBatches() {
        Desk desk = desk(Version.V6);
        desk.send(progress(1));
        Postings whole = columns(List.of(buy("1"), buy("2")));
        Postings partlyRefused = columns(List.of(buy("3"), buy("4")));
        whole.executions().setBatchName(100);
        partlyRefused.executions().setBatchName(200);
        IntStream.range(0, 2)
                .forEach(row -> partlyRefused.executions().details().setTradeId(row, new byte[] {'T'}, 0, 1));
        List<Long> behindWhole = List.of(ExecutionColumns.keyOfBatch(100, 2));

        assertThat(desk.send(progress(2).ahead(behindWhole))).isEqualTo(Outcome.REFUSED);
        desk.rig.apply(whole);
        desk.rig.apply(partlyRefused);
        desk.restart();
        assertThat(desk.send(progress(3).ahead(behindWhole))).isEqualTo(Outcome.SAVED);
        assertThat(desk.send(progress(4).ahead(List.of(ExecutionColumns.keyOfBatch(100, 3)))))
                .isEqualTo(Outcome.REFUSED);
        assertThat(desk.send(progress(5).ahead(List.of(ExecutionColumns.keyOfBatch(200, 2)))))
                .isEqualTo(Outcome.REFUSED);
        assertThat(desk.send(progress(2))).isEqualTo(Outcome.SAVED);
        desk.restart();

        assertThat(desk.rig.<List<SessionCopy>>await(done -> desk.rig.ledger.sessionCopies("V", done)))
                .extracting(copy -> copy.latest().serial())
                .containsExactly(3L);
    }

    private static SessionProgress progress(long serial) {
        return new SessionProgress(
                "one", "V", "a1", 7, serial, SessionProgress.State.LOGGED_ON, SessionBookmark.START, List.of(), null);
    }

    /** A repeat has its original's details, unless it is the third of its batch. */
    private static Postings withDetails(List<Input> trades) {
        Postings batch = columns(trades);
        for (int row = 0; row < trades.size(); row++) {
            Random random =
                    new Random(Objects.hash(batch.executions().execIds().get(row), batch.timeNs(row), row == 2));
            byte[] tradeId = ("T" + random.nextInt(12)).getBytes(UTF_8);
            batch.executions().details().setTradeId(row, tradeId, 0, random.nextInt(3) == 0 ? 0 : tradeId.length);
            for (int left = random.nextInt(3); left > 0; left--) {
                String kind = List.of("commission", "commission", "fee", "fee 4", Charge.TOTAL)
                        .get(random.nextInt(5));
                String currency = List.of("", "", "", "USD", "XXX").get(random.nextInt(5));
                batch.executions()
                        .details()
                        .addCharge(row, new FillDetails.ChargeType(kind, currency), random.nextInt(-1, 6) * ONE);
            }
        }
        return batch;
    }

    /** Few identities, so that trades, repeats, amendments and doubts keep meeting. */
    private static final class Story {
        private final Random random;
        private final List<Input> sent = new ArrayList<>();
        private final int dates;

        Story(Random random) {
            this.random = random;
            dates = random.nextInt(4) == 0 ? 9 : 1;
        }

        private String oneOf(String... choices) {
            return choices[random.nextInt(choices.length)];
        }

        private String execId() {
            return "E" + random.nextInt(25);
        }

        private ExecutionId id() {
            return new ExecutionId(
                    oneOf("one", "two"),
                    DAY.plusDays(random.nextInt(dates)),
                    execId(),
                    oneOf("A", "A", "A", "B", "LATE"),
                    random.nextInt(4) == 0 ? Side.SELL : Side.BUY);
        }

        List<Input> trades() {
            List<Input> trades = new ArrayList<>();
            for (int left = 1 + random.nextInt(8); left > 0; left--) {
                sent.add(random.nextInt(5) == 0 && !sent.isEmpty() ? sent.get(random.nextInt(sent.size())) : trade());
                trades.add(sent.getLast());
            }
            return trades;
        }

        private Input trade() {
            String order = "O" + random.nextInt(6);
            Execution execution = new Execution(
                    random.nextInt(30) == 0 ? OrderFill.fromSummaries(id(), order) : id(),
                    "",
                    oneOf("ACME", "ACME", "BOLT", "BOLT.N", "NEW"),
                    new Quantity(random.nextInt(4) * Quantity.ONE / (random.nextInt(9) == 0 ? 2 : 1)),
                    random.nextInt(20) == 0 ? random.nextInt(-50, 50) * ONE : 10 * ONE,
                    random.nextInt(100) * Desk.SECOND);
            return random.nextBoolean() ? execution : new OrderFill(execution, order);
        }

        List<Input> aboutDetails() {
            ExecutionId id = id();
            String order = "O" + random.nextInt(6);
            Execution total = OrderSummary.ofTotal(id.onSide(Side.BUY), order, 0);
            return switch (random.nextInt(8)) {
                case 0 ->
                    List.of(
                            total,
                            new ReportDetails(
                                    total.id(),
                                    true,
                                    List.of(new Charge("commission", "USD", BigDecimal.ONE)),
                                    false,
                                    null,
                                    order,
                                    true));
                case 1 ->
                    List.of(new UnbookedReport(
                            id.source(),
                            id.tradeDate(),
                            Charge.OF + id.execId(),
                            id.account(),
                            id.side(),
                            "",
                            "unreadable"));
                case 2 ->
                    List.of(new ExecutionBust(
                            id.withExecId("Y" + random.nextInt(1000)),
                            OrderFill.ofTradeId("T" + random.nextInt(12), "ACME")));
                default -> List.of();
            };
        }

        Input other() {
            ExecutionId id = id();
            ExecutionId own = id.withExecId("X" + random.nextInt(1000));
            String ref = random.nextInt(4) == 0 ? OrderFill.FIRST_FILL + "O" + random.nextInt(6) : execId();
            return switch (random.nextInt(40)) {
                case 0 -> Instrument.stock("NEW", 10 * ONE);
                case 1 -> Account.complete("LATE", Method.RULES, BigDecimal.TEN);
                case 2 -> new SourceGap("two", "G", "a message is missing");
                case 3, 4 -> new GapDismissal("G", "ann", "loaded");
                case 5 -> new Split("one", 5, "ACME", 2, 1, 50 * Desk.SECOND, 0);
                case 6 -> random.nextInt(3) == 0 ? new CloseSource("two") : new SettledRange("two", 1, 1);
                case 7, 8, 9, 10, 11, 12, 13 ->
                    new UnbookedReport(id.source(), id.tradeDate(), ref, id.account(), id.side(), "", "unreadable");
                case 14, 15, 16, 17 -> new ExecutionAlias(own, ref);
                case 18, 19, 20, 21, 22, 23, 24 -> new ExecutionCorrection(own, ref, "", 7, 11 * ONE, 0);
                default -> new ExecutionBust(own, ref);
            };
        }
    }
}
