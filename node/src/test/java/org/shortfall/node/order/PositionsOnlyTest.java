package org.shortfall.node.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.order.When.DAY;
import static org.shortfall.node.order.When.HOUR;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.client.Break;
import org.shortfall.client.Reconciler;
import org.shortfall.client.Statement;
import org.shortfall.model.CutOff;
import org.shortfall.model.OpeningPosition;

/** A statement with no cash lacks a holding that may have turned into cash. The calls expire on Tuesday, and it is Wednesday. */
class PositionsOnlyTest {
    private static final int TUESDAY_NIGHT = DAY + 23 * HOUR;
    private static final int NOW = 2 * DAY + 10 * HOUR;

    private final TwoShards cluster = new TwoShards();

    @BeforeEach
    void open() {
        cluster.shards.forEach(shard -> shard.advance(When.ns(NOW), true));
        send("instruments", "instrument", "X", "kind", "stock", "price", 100);
        send("instruments", "instrument", "Y", "kind", "stock", "price", 10);
        for (int strike : List.of(90, 110)) {
            send(Row.of("instruments", "instrument", "C" + strike, "kind", "call", "underlying", "X")
                    .with("strike", strike, "price", strike == 90 ? "10" : "0.05", "expiry", When.date(DAY)));
        }
        cluster.submit(CutOff.ofOpening("ASH", When.ns(HOUR)));
        send("accounts", "account", "ASH", "cash", 1000);
        send("positions", "account", "ASH", "instrument", "X", "quantity", 1);
    }

    @Test
    void aContractThatHadExpiredIsNoBreak() {
        hold("C90");
        send("expiries", "instrument", "C90", "price", 10);

        assertThat(apply(TUESDAY_NIGHT)).isEmpty();
        assertCash("3000");
        assertThat(cluster.shardOf("ASH").margin("ASH").incomplete()).isFalse();
    }

    @Test
    void oneThatLeftBeforeItsExpiryLosesItsSettlement() {
        hold("C90");
        send("expiries", "instrument", "C90", "price", 10);

        assertThat(apply(23 * HOUR)).singleElement().returns(false, Break::heldBack);
        assertCash("1000");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 7, 13, 19})
    void oneThatIsGoneBeforeTheCloseOfItsLastDayMayHaveDoneEither(int hour) {
        hold("C90");
        send("expiries", "instrument", "C90", "price", 10);

        assertThat(apply(DAY + hour * HOUR)).singleElement().returns(true, Break::heldBack);
    }

    @ParameterizedTest
    @CsvSource({"C90, 10, 3000", "C110, 0, 1000"})
    void oneWhoseDayHasComeWaitsForItsSettlementWhateverItsStockCostsNow(String call, int price, String cash) {
        hold(call);

        assertThat(apply(TUESDAY_NIGHT)).singleElement().returns(true, Break::heldBack);
        send("expiries", "instrument", call, "price", price);
        assertThat(apply(TUESDAY_NIGHT)).isEmpty();
        assertCash(cash);
        assertThat(cluster.shardOf("ASH").margin("ASH").incomplete()).isFalse();
    }

    @Test
    void soDoesAFuture() {
        send(Row.of("instruments", "instrument", "F", "kind", "future", "price", 100, "multiplier", 50)
                .with("contract_margin", 100, "expiry", When.date(DAY)));
        send("positions", "account", "ASH", "instrument", "F", "quantity", 2, "price", 100);

        assertThat(apply(TUESDAY_NIGHT)).singleElement().returns(true, Break::heldBack);
        send("expiries", "instrument", "F", "price", 103);
        assertThat(apply(TUESDAY_NIGHT)).isEmpty();
        assertCash("1300");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOptionMayHaveEndedWithItsStock(boolean isSettled) {
        send(Row.of("instruments", "instrument", "CY", "kind", "call", "underlying", "Y")
                .with("strike", 8, "price", 2, "expiry", When.date(60 * DAY)));
        hold("CY");
        send("expiries", "instrument", "Y", "price", 10);
        if (isSettled) {
            send("expiries", "instrument", "CY", "price", 2);
        }

        assertThat(apply(TUESDAY_NIGHT)).singleElement().returns(true, Break::heldBack);
        send("expiries", "instrument", "CY", "price", 2);
        assertCash("1400");
    }

    @Test
    void soMayOneThatStatesNoExpiry() {
        send(Row.of("instruments", "instrument", "CY", "kind", "call", "underlying", "Y")
                .with("strike", 8, "price", 2));
        hold("CY");
        send("expiries", "instrument", "Y", "price", 10);

        assertThat(apply(TUESDAY_NIGHT)).singleElement().returns(true, Break::heldBack);
        send("expiries", "instrument", "CY", "price", 2);
        assertCash("1400");
    }

    @Test
    void aCashMergerMayHaveComeBeforeTheCutOff() {
        hold("Y");
        send("expiries", "instrument", "Y", "price", 10);

        assertThat(apply(TUESDAY_NIGHT)).singleElement().returns(true, Break::heldBack);
        assertCash("1020");
    }

    private void hold(String instrument) {
        send("positions", "account", "ASH", "instrument", instrument, "quantity", 2);
    }

    private List<Break> apply(int cutOff) {
        Statement statement = Statement.withoutBooks().positionsOnly().add(new OpeningPosition("ASH", "", "X", 1));
        return new Reconciler(cluster.client())
                .apply(statement, When.instant(cutOff), "kim", "a transfer")
                .value();
    }

    private void assertCash(String amount) {
        assertThat(cluster.figures("ASH").cash().get(Model.USD)).isEqualByComparingTo(amount);
    }

    private void send(String kind, Object... cells) {
        send(Row.of(kind, cells));
    }

    private void send(Row row) {
        cluster.submit(new RowFields(row, When.ns(NOW)).input()).requireNotRefused();
    }
}
