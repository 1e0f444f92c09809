package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Schedule;
import org.shortfall.model.rows.RowKind;
import org.shortfall.model.rows.ScheduleRows;

/** The account A holds 1,000 shares of X at 100, for which the rules ask 25,000, and the portfolio method 15,000. */
class SchedulesTest {
    private static final long NOW_S = 1000;

    private final Desk desk = new Desk(
            terms("IDX kind=index price=100"),
            terms("X kind=stock price=100 class=IDX label=tech"),
            terms("BOND kind=bond price=100 multiplier=1 long_rate=0.02"),
            terms("FUND kind=stock price=100 leverage=2"),
            account("A", 0),
            new OpeningPosition("A", "", "X", 1000));

    @BeforeEach
    void setTheClock() {
        desk.clock(NOW_S);
    }

    /** Semicolons divide the rows. */
    private static Schedule schedule(String rows) {
        ScheduleRows all = new ScheduleRows();
        for (String row : rows.split("; ", -1)) {
            all.add(Rows.fields("schedule=S " + row));
        }
        return all.schedules().getFirst();
    }

    private void use(String rows, String method) {
        assertThat(desk.send(schedule(rows))).isEqualTo(Outcome.SAVED);
        assertThat(desk.send(change("schedule=S stated_at=10 method=" + method)))
                .isEqualTo(Outcome.SAVED);
    }

    private static Input change(String cells) {
        return Rows.of(RowKind.ACCOUNTS, "account=A " + cells);
    }

    private BigDecimal requirement() {
        return desk.rig.margin("A").requirement();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rules     | long_rate=0.3                                          | 30000
            rules     | long_rate=0.1                                          | 25000
            rules     | long_rate=0.6; label=tech long_rate=0.5                | 50000
            rules     | label=tech long_rate=0.5; class=IDX long_rate=0.4      | 40000
            rules     | class=IDX long_rate=0.4; instrument=X long_rate=0      | 25000
            rules     | long_rate=0.3; instrument=X short_rate=0.9             | 30000
            rules     | long_rate=0.3 addon_rate=0.1 addon_above=60000         | 34000
            rules     | long_rate=0.3 minimum_equity=31000                     | 31000
            portfolio | long_rate=0.3                                          | 15000
            portfolio | move_down=0.2                                          | 20000
            portfolio | instrument=X long_rate=1                               | 100000
            """)
    void theMostSpecificRowRaisesTheRequirement(String method, String rows, BigDecimal expected) {
        use(rows, method);
        assertThat(requirement()).isEqualByComparingTo(expected);

        restart(desk);
        assertThat(requirement()).isEqualByComparingTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "RETAIL,Retail,true",
        "RETAIL,RETAIL.,true",
        "PRO,ＰＲＯ,true",
        "TIER_1,Tier 1,true",
        "A,A-,false",
        "T1.5,T15,false"
    })
    void aNewNameMustDifferByMoreThanItsSpelling(String first, String second, boolean isRefused) {
        desk.send(new Schedule(first, List.of()));
        restart(desk);

        assertThat(desk.send(new Schedule(second, List.of()))).isEqualTo(isRefused ? Outcome.REFUSED : Outcome.SAVED);
    }

    @Test
    void theRowForAllSparesBondsAndScalesWithLeverage() {
        desk.fill("A", "BOND", 100, "100", NOW_S);
        desk.fill("A", "FUND", 100, "100", NOW_S);

        use("long_rate=0.3", "rules");

        assertThat(requirement()).isEqualByComparingTo(BigDecimal.valueOf(30_000 + 200 + 6_000));
    }

    @Test
    void theLatestStatementOfAScheduleOrOfAnAccountsChoiceStands() {
        assertThat(desk.refusal(change("schedule=S stated_at=5"))).contains("no schedule S");
        use("long_rate=0.3 stated_at=20", "rules");

        assertThat(desk.send(schedule("long_rate=0.3"))).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.refusal(schedule("long_rate=0.4"))).contains("needs stated_at");
        assertThat(desk.refusal(schedule("long_rate=0.4 stated_at=5000"))).contains("in the future");
        assertThat(desk.send(schedule("long_rate=0.5 stated_at=30"))).isEqualTo(Outcome.SAVED);
        restart(desk);
        assertThat(desk.refusal(schedule("long_rate=0.3 stated_at=20"))).contains("superseded");
        assertThat(desk.refusal(change("schedule=none stated_at=9"))).contains("superseded");
        assertThat(requirement()).isEqualByComparingTo("50000");

        desk.send(change("schedule=none stated_at=11"));
        assertThat(requirement()).isEqualByComparingTo("25000");
    }

    @Test
    void aRowThatAMergerHasEndedDoesNotBlockItsSchedule() {
        use("instrument=X long_rate=0.5 stated_at=20; long_rate=0.3", "rules");
        desk.send(terms("Y kind=stock price=100"));
        desk.send(Rows.of(RowKind.SYMBOL_CHANGES, "instrument=X new_symbol=Y type=merger"));

        assertThat(desk.send(schedule("instrument=X long_rate=0.5 stated_at=20; long_rate=0.3")))
                .isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.send(schedule("instrument=X long_rate=0.5 stated_at=30; long_rate=0.4")))
                .isEqualTo(Outcome.SAVED);
        restart(desk);
        assertThat(requirement()).isEqualByComparingTo("40000");
    }

    @Test
    void aRowThatAMergerHasEndedStaysSoWhenItsTickerIsReused() {
        use("instrument=X long_rate=0.5", "rules");

        assertThat(desk.rig
                        .apply(
                                terms("Y kind=stock price=100"),
                                terms("Z kind=stock price=100"),
                                symbolChange("X new_symbol=Y type=merger effective=100"),
                                symbolChange("Z new_symbol=X type=rename effective=500"))
                        .outcomes())
                .containsOnly(Outcome.SAVED);

        assertThat(requirement()).isEqualByComparingTo("25000");
    }

    @Test
    void aRowFollowsARenameInWhichTheNewSymbolsInstrumentGoesOn() {
        use("instrument=X long_rate=0.5", "rules");
        desk.send(ContractDesk.split(1, 2, 1, NOW_S, NOW_S));
        desk.send(terms("Y kind=stock price=50"));

        assertThat(desk.send(symbolChange("X new_symbol=Y type=rename"))).isEqualTo(Outcome.SAVED);

        restart(desk);
        assertThat(requirement()).isEqualByComparingTo("50000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeOfSymbolMustStateItsTypeIfThatDecidesWhetherARowGoesOn(boolean hasSplit) {
        use("instrument=X long_rate=0.5", "rules");
        if (hasSplit) {
            desk.send(ContractDesk.split(1, 2, 1, NOW_S, NOW_S));
        }
        desk.send(terms("Y kind=stock class=IDX label=tech price=" + (hasSplit ? 50 : 100)));

        Outcome outcome = desk.send(symbolChange("X new_symbol=Y"));

        assertThat(requirement()).isEqualByComparingTo("50000");
        assertThat(outcome).isEqualTo(Outcome.REFUSED);
        assertThat(desk.send(symbolChange("X new_symbol=Y type=rename"))).isEqualTo(Outcome.SAVED);
        assertThat(requirement()).isEqualByComparingTo("50000");
    }

    private static Input symbolChange(String cells) {
        return Rows.of(RowKind.SYMBOL_CHANGES, "instrument=" + cells);
    }

    @ParameterizedTest
    @ValueSource(strings = {"instrument=Y", "class=Y", "label=Tech"})
    void aRowThatAppliesToNothingRefusesItsSchedule(String target) {
        assertThat(desk.refusal(schedule(target + " long_rate=0.5"))).contains("applies to no stock");
    }

    @ParameterizedTest
    @CsvSource({
        "long_rate=0.3; long_rate=0.4, an earlier row",
        "instrument=X label=tech long_rate=1, only one of",
        "instrument=X, states no rate",
        "addon_rate=0.1, go together",
        "stated_at=5, states no term",
        "minimum_equity=1; minimum_equity=2, differs"
    })
    void rowsThatAreUnclearAreBad(String rows, String cause) {
        assertThatThrownBy(() -> schedule(rows)).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource({"false, rename, 50000", "true, rename, 50000", "true, merger, 25000"})
    void aRowFollowsARenameAndEndsWithAMerger(boolean isDefinedFirst, String type, BigDecimal expected) {
        use("instrument=X long_rate=0.5", "rules");
        if (isDefinedFirst) {
            desk.send(terms("Y kind=stock price=100 class=IDX label=tech"));
        }

        assertThat(desk.send(Rows.of(RowKind.SYMBOL_CHANGES, "instrument=X new_symbol=Y type=" + type)))
                .isEqualTo(Outcome.SAVED);

        assertThat(desk.quantity("A", "Y")).isEqualTo(1000);
        assertThat(requirement()).isEqualByComparingTo(expected);
        restart(desk);
        assertThat(requirement()).isEqualByComparingTo(expected);
    }
}
