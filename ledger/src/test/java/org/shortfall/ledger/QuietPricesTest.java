package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Reason;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;

/** The feed of X goes on naming it. */
class QuietPricesTest {
    private PortfolioDesk market = new PortfolioDesk("X kind=stock price=100");
    private String holder = market.open("rules", "X=10");

    @ParameterizedTest
    @ValueSource(strings = {"epoch", "file", "override", "feed"})
    void aStockIsDoubtedAfterTwoWeeksWithNoTick(String cure) {
        name(0);
        market.waitHours(14 * 24);
        assertThat(causes()).isEmpty();
        market.waitHours(24);
        market.desk.restart();
        assertThat(causes()).containsExactly(Reason.Cause.QUIET_PRICE);
        assertThat(market.desk.rig.read(holder).staleReasons())
                .as("a quiet instrument on a live feed is fresh")
                .isEmpty();

        switch (cure) {
            case "epoch" -> name(0);
            case "file" -> market.desk.tick("X", "100", market.nowS);
            case "override" -> market.save(new PriceOverride("X", price("90"), "kim", "halted", market.nowS * SECOND));
            default -> market.define("X feed=manual");
        }
        assertThat(causes()).doesNotContain(Reason.Cause.QUIET_PRICE);
    }

    @Test
    void anImageWithATickOfAMonthAgoIsDoubtedAtOnce() {
        name(30);
        assertThat(causes()).containsExactly(Reason.Cause.QUIET_PRICE);
    }

    @Test
    @ExpectedToFail(
            value = "a dropped bond or option is not doubted while its publisher names it",
            withExceptions = AssertionError.class)
    void soIsOneOfABond() {
        market = new PortfolioDesk("X kind=bond price=100 multiplier=0.01");
        holder = market.open("rules", "X=10");
        name(30);
        assertThat(causes()).isNotEmpty();
    }

    private void name(long tickedDaysAgo) {
        long nowNs = market.nowS * SECOND;
        Marks marks = new Marks.Builder(1)
                .add(0, price("100"), nowNs - tickedDaysAgo * 86_400 * SECOND)
                .build();
        market.desk.rig.apply(
                new Epoch(nowNs, 0, 0, Epoch.KEEP_DATES, marks, List.of(), List.of(new Mentions("main", List.of(0)))));
    }

    private List<Reason.Cause> causes() {
        return ContractDesk.doubts(market.desk, holder);
    }
}
