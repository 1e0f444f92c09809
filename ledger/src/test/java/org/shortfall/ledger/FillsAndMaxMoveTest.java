package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.model.Reason.Cause.SUSPECT_FILL;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Account;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Rates;
import org.shortfall.model.Version;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;

/** A fill is believed only as far from the mark as a tick would be. */
class FillsAndMaxMoveTest {
    private Desk desk;

    @ParameterizedTest
    @CsvSource(textBlock = """
            V8, STOCK,  ,     140, false
            V8, STOCK,  ,     141, true
            V8, STOCK,  ,     60,  false
            V8, STOCK,  ,     59,  true
            V7, STOCK,  ,     200, false
            V7, STOCK,  ,     200.01, true
            V7, STOCK,  ,     50,  false
            V7, STOCK,  ,     49.99, true
            V8, BOND,   ,     131, true
            V8, FX,     ,     114, false
            V8, FX,     ,     116, true
            V8, STOCK,  0.05, 105, false
            V8, STOCK,  0.05, 106, true
            V7, STOCK,  0.05, 106, false
            V8, STOCK,  5,    199, false
            V8, STOCK,  5,    10,  true
            """)
    void aFillIsJudgedByMaxMove(Version version, Kind kind, String maxMove, String price, boolean isSuspect) {
        open(version, kind, maxMove);
        desk.fill("A", "X", 1, "100", 100);
        desk.fill("A", "X", 1, price, 100);
        assertThat(desk.causesAfterRestart("A").contains(SUSPECT_FILL)).isEqualTo(isSuspect);
    }

    /** The price before the fall is 54% above the mark. */
    @ParameterizedTest
    @ValueSource(longs = {104, 0})
    void aFillFromJustBeforeACrashIsBelieved(long timeS) {
        open(Version.CURRENT, Kind.STOCK, null);
        desk.clock(105);
        desk.tick("X", "65", 105);
        desk.clock(106);
        desk.fill("A", "X", 1, "100", timeS);
        assertThat(desk.causesAfterRestart("A")).doesNotContain(SUSPECT_FILL);
    }

    @ParameterizedTest
    @CsvSource({"55, 100, false", "100, 100, true", "55, 2000, false", "55, 900000, false", "100, 2000, true"})
    void aFillThatIsAheadOfItsTickIsFlaggedOnlyUntilThatComes(String tick, long lateMs, boolean staysSuspect) {
        open(Version.CURRENT, Kind.STOCK, null);
        feed("100", 100 * SECOND + 1);
        desk.clock(101);
        desk.send(new Fill("venue", 1, "A", "", "X", 1, price("55"), 101 * SECOND));
        assertThat(desk.causesAfterRestart("A")).containsExactly(SUSPECT_FILL);

        long nowNs = 101 * SECOND + lateMs * SECOND / 1000;
        desk.rig.apply(SplitOrderTest.clock(nowNs));
        feed(tick, nowNs + 1);
        assertThat(desk.causesAfterRestart("A").contains(SUSPECT_FILL)).isEqualTo(staysSuspect);
    }

    /** An evening's batch loads the day's fills, and then the closing prices. */
    @ParameterizedTest
    @CsvSource({"150, 150, false", "101, 150, true"})
    void aLateFillIsJudgedAgainOnlyByTheFirstPriceAfterIt(String first, String second, boolean staysSuspect) {
        open(Version.CURRENT, Kind.STOCK, null);
        desk.clock(30_000);
        desk.fill("A", "X", 1, "148", 10_000);
        desk.clock(30_010);
        assertThat(desk.causesAfterRestart("A")).contains(SUSPECT_FILL);

        desk.tick("X", first, 20_000);
        desk.clock(30_020);
        desk.tick("X", second, 30_020);
        desk.clock(30_030);
        assertThat(desk.causesAfterRestart("A").contains(SUSPECT_FILL)).isEqualTo(staysSuspect);
    }

    private void feed(String mark, long timeNs) {
        int id = desk.rig.ledger.names().instruments().id("X");
        Marks marks = new Marks.Builder(1).add(id, price(mark), timeNs).build();
        desk.rig.apply(new Epoch(
                timeNs, 0, 0, Epoch.KEEP_DATES, marks, List.of(), List.of(new Mentions("main", List.of(id)))));
    }

    private void open(Version version, Kind kind, String maxMove) {
        Rates usual = Rates.DEFAULT;
        Rates rates = new Rates(
                usual.longRate(),
                usual.shortRate(),
                usual.optionRate(),
                usual.moveDown(),
                usual.moveUp(),
                usual.addonRate(),
                maxMove == null ? null : price(maxMove));
        desk = new Desk(
                version,
                new Instrument("X", kind, price("100"), 1, null, 0, null, 0, rates, 0, "USD", "main"),
                new Account("A", Method.RULES, BigDecimal.ZERO));
        desk.clock(100);
        desk.tick("X", "100", 100);
    }
}
