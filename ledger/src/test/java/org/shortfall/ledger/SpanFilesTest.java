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
import org.shortfall.model.Input;
import org.shortfall.model.Kind;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.SpanPart;
import org.shortfall.model.rows.RowKind;
import org.shortfall.model.span.SpanCommodity;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.model.span.SpanSeries;
import org.shortfall.protocol.Records;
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
                        List.of(new SpanSeries("X:F:197006", "CC", cells))),
                new SpanPart(header, 1, 2, List.of(), List.of(), List.of()));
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
}
