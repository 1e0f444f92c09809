package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Reason.Cause.SPAN_MISSING;
import static org.shortfall.model.Reason.Cause.SPAN_OVERDUE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.SpanPart;
import org.shortfall.model.Version;
import org.shortfall.model.VersionedInputs;
import org.shortfall.model.rows.RowKind;
import org.shortfall.model.span.SpanCommodity;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.model.span.SpanReading;
import org.shortfall.model.span.SpanReading.Basis;
import org.shortfall.model.span.SpanSeries;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.StampRequest;
import org.shortfall.protocol.Timed;

/** The account A holds two futures F, whose own contract margin is 100. The journal's date starts at Friday, 2 January 1970. */
class SpanFilesTest {
    private static final long DAY_S = 86_400;
    private static final long FRIDAY_S = DAY_S + DAY_S / 2;

    private final Desk desk = desk();

    private static Desk desk() {
        Desk desk = new Desk(future("F", "span_series=X:F:197006"), account("A", 0));
        desk.clock(FRIDAY_S);
        desk.fill("A", "F", 2, "50", FRIDAY_S);
        return desk;
    }

    private static Input future(String name, String more) {
        return terms(name + " kind=future price=50 multiplier=1 contract_margin=100 " + more);
    }

    /** A file of two parts, with the future X:F:197006 and a call at 45 in the same series. */
    static List<SpanPart> file(int day, long scanRisk, String currency, String... unimplemented) {
        return file(day, scanRisk, Basis.UNSTATED, 0, currency, unimplemented);
    }

    private static List<SpanPart> file(
            int day, long scanRisk, Basis basis, int rateClass, String currency, String... unimplemented) {
        LocalDate date = LocalDate.ofEpochDay(day);
        SpanHeader header = new SpanHeader(
                "HOUSE",
                date,
                "197001011800",
                SpanHeader.usuallyValidThrough(date),
                IntStream.range(0, 16).boxed().toList());
        long[] cells = new long[2 * SpanSeries.WIDTH];
        cells[SpanSeries.WIDTH] = SpanSeries.keyOf(Kind.CALL, 45 * ONE);
        for (int at = 0; at < cells.length; at += SpanSeries.WIDTH) {
            cells[at + SpanSeries.DELTA_SCALE] = ONE;
            cells[at + SpanSeries.FIRST_LOSS + 12] = scanRisk * 1_000_000;
        }
        SpanCommodity commodity = new SpanCommodity(
                "CC", currency, List.of(), List.of(), List.of(), true, List.of(), List.of(), List.of(unimplemented));
        return List.of(
                new SpanPart(
                        header,
                        0,
                        2,
                        List.of(commodity),
                        List.of(),
                        List.of(new SpanSeries("X:F:197006", "CC", cells)),
                        new SpanReading(rateClass, List.of(basis))),
                new SpanPart(header, 1, 2, List.of(), List.of(), List.of(), new SpanReading(rateClass, List.of())));
    }

    @Test
    void anAbandonedLoadKeepsNoPartsAndCanBeMadeAgain() {
        load(file(0, 300, "USD"));
        List<SpanPart> next = file(1, 400, "USD");
        desk.send(next.getFirst());

        desk.send(SpanPart.abandoning(next.getFirst().header()));
        desk.restart();

        assertThat(desk.refusal(next.getLast())).contains("is missing");
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("600");
        load(next);
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("800");
    }

    private void load(List<SpanPart> file) {
        assertThat(file).map(desk::send).containsOnly(Outcome.SAVED);
    }

    private BigDecimal requirement() {
        return desk.rig.margin("A").requirement();
    }

    @Test
    void aFileTakesEffectWithItsLastPartAcrossRestarts() {
        assertThat(doubts(desk, "A")).containsExactly(SPAN_MISSING);
        BigDecimal before = new BigDecimal("200");
        for (int day = 0; day < 2; day++) {
            List<SpanPart> file = file(day, 900 + day, "USD");
            load(file.subList(0, 1));
            restart(desk);
            assertThat(requirement()).isEqualByComparingTo(before);

            load(file.subList(1, 2));
            before = BigDecimal.valueOf(2L * (900 + day));
            assertThat(requirement()).isEqualByComparingTo(before);
            assertThat(doubts(desk, "A")).isEmpty();
        }
    }

    @Test
    void onlyALaterWholeFileReplacesTheOneInForce() {
        load(file(1, 900, "USD"));

        assertThat(file(1, 900, "USD")).map(desk::send).containsOnly(Outcome.DUPLICATE);
        assertThat(desk.refusal(file(0, 5, "USD").getFirst())).contains("superseded");
        assertThat(desk.refusal(file(1, 5, "USD").getFirst())).contains("other contents");
        assertThat(desk.refusal(file(2, 5, "USD").getLast())).contains("is missing");
        assertThat(desk.refusal(file(30, 5, "USD").getFirst())).contains("in the future");
        assertThat(requirement()).isEqualByComparingTo("1800");
    }

    @Test
    void fridaysFileIsOverdueOnTuesdayAndItsArraysStand() {
        load(file(1, 900, "USD"));
        desk.clock(FRIDAY_S + 3 * DAY_S);
        assertThat(doubts(desk, "A")).isEmpty();

        desk.clock(FRIDAY_S + 4 * DAY_S);
        restart(desk);
        assertThat(doubts(desk, "A")).containsExactly(SPAN_OVERDUE);
        assertThat(requirement()).isEqualByComparingTo("1800");

        load(file(4, 900, "USD"));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"strike=46 span_series=X:F:197006, no file in force has this contract", "strike=45, state its own"})
    void anOptionThatNoFileCoversFlagsItsHolders(String columns, String detail) {
        load(file(1, 900, "USD"));
        desk.send(terms("C kind=call underlying=F price=6 expiry=1970-06-01 " + columns));
        assertThat(doubts(desk, "A")).isEmpty();

        desk.fill("A", "C", 1, "6", FRIDAY_S);

        assertThat(desk.rig.margin("A").reasons())
                .map(Reason::message)
                .singleElement()
                .asString()
                .contains(detail);
    }

    @Test
    void aMethodThatIsNotImplementedFlagsTheHolders() {
        load(file(1, 900, "USD", "scanning by tier"));

        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.SPAN_METHOD);
    }

    @Test
    void aContractMustBeInItsCommoditysCurrencyUnderAnyOfItsNames() {
        desk.fill("A", "F", -2, "50", FRIDAY_S);
        desk.send(terms("LIRA kind=fx price=0.5"));
        desk.send(future("G", "span_series=X:F:197006 currency=LIRA"));
        desk.fill("A", "G", 1, "50", FRIDAY_S);
        load(file(1, 900, "TRY"));
        assertThat(doubts(desk, "A")).containsExactly(SPAN_MISSING);
        assertThat(requirement()).isEqualByComparingTo("50");

        desk.send(Rows.of(RowKind.ALIASES, "instrument=LIRA alias=TRY"));

        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(requirement()).isEqualByComparingTo("450");
    }

    @Test
    void anOptionThatASplitHasGivenAnotherContractsStrikeIsFlagged() {
        desk.send(terms("X kind=stock price=100"));
        desk.send(terms("C kind=call underlying=X price=12 strike=90 expiry=1970-06-01 span_series=X:F:197006"));
        desk.fill("A", "C", 1, "12", FRIDAY_S);
        load(file(0, 900, "USD"));

        desk.send(ContractDesk.split(1, 2, 1, FRIDAY_S + 10, FRIDAY_S));
        desk.clock(FRIDAY_S + 20);

        assertThat(doubts(desk, "A")).contains(SPAN_OVERDUE);
    }

    @Test
    void anotherShardGetsTheFileAndKnowsWhenItLacksIt() {
        Desk other = desk();
        desk.rig.apply(new Timed(
                FRIDAY_S * Desk.SECOND, new Records(1, Records.UNSTAMPED, true, List.copyOf(file(1, 900, "USD")))));
        assertThat(desk.rig.ledger.propagation().changesMarginRulesAfter(0)).isTrue();

        desk.rig.ledger.propagation().toSend(0).forEach(other.rig::apply);

        assertThat(other.rig.margin("A").requirement()).isEqualByComparingTo("1800");
    }

    private static List<SpanPart> fileOfSize(int day, long size, long price) {
        return file(day, 900, new Basis(size * ONE, price * ONE, null, List.of()), 0, "USD");
    }

    /** The future's price is 50, and its own contract margin 100. */
    @ParameterizedTest
    @CsvSource({
        "65, 1, 52, 58500",
        "65, 1, 0, 58500",
        "5, 50, 48, 90",
        "50, 50, 0, 900",
        "5000, 50, 5100, 900",
        "5000, 50, 0, 100",
        "2500, 50, 5100, 100"
    })
    void anArrayIsScaledToTheInstrumentsSizeIfThePricesShowTheUnit(
            int multiplier, long size, long price, int expected) {
        desk.fill("A", "F", -2, "50", FRIDAY_S);
        desk.send(terms("G kind=future price=50 contract_margin=100 span_series=X:F:197006 multiplier=" + multiplier));
        desk.fill("A", "G", 1, "50", FRIDAY_S);
        load(fileOfSize(1, size, price));
        restart(desk);

        assertThat(requirement()).isEqualByComparingTo(BigDecimal.valueOf(expected));
        assertThat(doubts(desk, "A")).isEqualTo(expected == 100 ? List.of(SPAN_MISSING) : List.of());
    }

    private void buyCall(String name, String columns, long timeS) {
        desk.fill("A", "F", -2, "50", timeS);
        desk.send(terms(name + " kind=call underlying=X expiry=2070-06-01 span_series=X:F:197006 " + columns));
        desk.fill("A", name, 1, Decimals.format(desk.listing(name).mark()), timeS);
    }

    @Test
    void longOptionsAloneAreChargedAtMostTheirValue() {
        desk.send(terms("X kind=stock price=45"));
        buyCall("C", "strike=45 price=12", FRIDAY_S);
        load(file(1, 900, "USD"));
        assertThat(requirement()).isEqualByComparingTo("900");

        desk.tick("C", "7", FRIDAY_S + 1);
        assertThat(requirement()).isEqualByComparingTo("700");

        desk.fill("A", "F", 1, "50", FRIDAY_S + 1);
        assertThat(requirement()).isEqualByComparingTo("1800");
    }

    @ParameterizedTest
    @CsvSource({"split, true", "type=special, true", "'', true", "type=regular, false"})
    void aStrikeThatIsListedAfterAnActionAwaitsTheNextFile(String action, boolean isFlagged) {
        desk.send(terms("X kind=stock price=" + (action.equals("split") ? 100 : 51)));
        load(file(0, 900, "USD"));
        desk.send(
                action.equals("split")
                        ? ContractDesk.split(1, 2, 1, FRIDAY_S + 10, FRIDAY_S)
                        : Rows.of(
                                RowKind.DIVIDENDS,
                                "source=actions sequence=1 instrument=X amount=1 ex_time=%d %s"
                                        .formatted(FRIDAY_S + 10, action)
                                        .strip()));
        desk.clock(FRIDAY_S + 20);
        desk.tick("X", "50", FRIDAY_S + 20);
        buyCall("C", "strike=45 price=12", FRIDAY_S + 20);
        restart(desk);
        assertThat(doubts(desk, "A").contains(SPAN_OVERDUE)).isEqualTo(isFlagged);

        load(file(4, 800, "USD"));
        assertThat(doubts(desk, "A")).doesNotContain(SPAN_OVERDUE);
        assertThat(requirement()).isEqualByComparingTo("800");
    }

    /** The call then delivers 150 shares. If its strike changes to 45, that is its multiplier too. */
    private void adjust(int strike) {
        desk.send(terms("X kind=stock price=45"));
        buyCall("C", "price=15 strike=" + strike, FRIDAY_S);

        desk.send(ContractDesk.split(1, 3, 2, FRIDAY_S + 10, FRIDAY_S));
        desk.clock(FRIDAY_S + 20);
        assertThat(desk.send(new OptionAdjustment(
                        "C",
                        null,
                        45 * ONE,
                        Multiplier.of(strike == 45 ? 100 : 150),
                        Multiplier.of(150),
                        (FRIDAY_S + 10) * Desk.SECOND,
                        (FRIDAY_S + 20) * Desk.SECOND)))
                .isEqualTo(Outcome.SAVED);
    }

    @Test
    void anAdjustedOptionIsChargedForItsOwnSize() {
        adjust(68);
        load(fileOfSize(4, 100, 0));

        assertThat(requirement()).isEqualByComparingTo("1350");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"68, 0", "45, 100"})
    void anAdjustedOptionThatMayHaveLeftItsSeriesIsFlaggedUntilThatIsStatedAnew(int strike, long size) {
        adjust(strike);
        load(fileOfSize(4, size, 0));
        desk.send(terms("C span_series=X:F:197006"));
        restart(desk);
        assertThat(doubts(desk, "A")).containsExactly(SPAN_MISSING);

        desk.send(terms("C span_series=none"));
        desk.send(terms("C span_series=X:F:197006"));
        restart(desk);
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(requirement()).isEqualByComparingTo("900");
    }

    @Test
    void theFileInForceCanBeLoadedForAnotherRateClass() {
        load(file(1, 900, "USD"));
        load(file(1, 600, Basis.UNSTATED, 2, "USD"));

        assertThat(requirement()).isEqualByComparingTo("1200");
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 2", "2, 0"})
    void aLateCopyDoesNotUndoTheRateClassOfALaterLoad(int lateDay, int firstClass) {
        List<SpanPart> late = file(lateDay, 600, Basis.UNSTATED, 2, "USD");
        load(file(1, firstClass == 0 ? 900 : 600, Basis.UNSTATED, firstClass, "USD"));
        long early = stamp();
        loadUnder(stamp(), file(1, 900, "USD"));
        desk.restart();

        assertThat(loadUnder(early, late)).isEqualTo(Outcome.REFUSED);
        assertThat(requirement()).isEqualByComparingTo("1800");

        assertThat(loadUnder(stamp(), late)).isEqualTo(Outcome.SAVED);
        assertThat(requirement()).isEqualByComparingTo("1200");
    }

    @Test
    void aNewerFileOfTheSameRateClassMayOvertakeARepeat() {
        long early = stamp();
        loadUnder(stamp(), file(1, 900, "USD"));

        assertThat(loadUnder(early, file(2, 600, "USD"))).isEqualTo(Outcome.SAVED);
    }

    private long stamp() {
        return desk.rig.apply(new StampRequest(FRIDAY_S * Desk.SECOND)).number();
    }

    private Outcome loadUnder(long stamp, List<SpanPart> file) {
        return desk.rig
                .apply(new Records(stamp, stamp, false, List.copyOf(file)))
                .outcomes()
                .getLast();
    }

    @Test
    void aFileThatVersion6StoredIsFlaggedUntilItIsLoadedAgain() {
        Desk old = new Desk(
                Version.V6,
                terms("F kind=future price=50 multiplier=65 contract_margin=100 span_series=X:F:197006"),
                account("A", 0));
        old.clock(FRIDAY_S);
        old.fill("A", "F", 1, "50", FRIDAY_S);
        fileOfSize(1, 1, 50).forEach(part -> old.send(VersionedInputs.asIn(Version.V6, part)));
        assertThat(doubts(old, "A")).isEmpty();
        restart(old);

        old.rig.apply(new Activation(Version.V7));
        assertThat(doubts(old, "A")).containsExactly(SPAN_OVERDUE);
        assertThat(old.rig.margin("A").requirement()).isEqualByComparingTo("900");

        assertThat(fileOfSize(1, 1, 50)).map(old::send).containsOnly(Outcome.SAVED);
        restart(old);
        assertThat(doubts(old, "A")).isEmpty();
        assertThat(old.rig.margin("A").requirement()).isEqualByComparingTo("58500");
    }

    @Test
    void anOptionWithANewRootIsFlaggedInItsOldSeriesWhateverItsSize() {
        String call = "ACMECO700601C00045000";
        desk.send(terms("X kind=stock price=45"));
        buyCall(call, "price=15 strike=45", FRIDAY_S);
        desk.clock(FRIDAY_S + 20);
        desk.send(new OptionAdjustment(
                call,
                "ACMEC1700601C00045000",
                null,
                null,
                null,
                (FRIDAY_S + 10) * Desk.SECOND,
                (FRIDAY_S + 20) * Desk.SECOND));
        load(fileOfSize(4, 100, 0));

        assertThat(doubts(desk, "A")).containsExactly(SPAN_MISSING);
    }
}
