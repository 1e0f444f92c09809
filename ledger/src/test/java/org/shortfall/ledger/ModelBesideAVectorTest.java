package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.margin.engine.Appraiser;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.ShockedMarket;
import org.shortfall.model.Margin;
import org.shortfall.model.Reason;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.model.rows.ScheduleRows;
import org.shortfall.protocol.Activation;

/** A supplied vector ends a doubt about the model only for the figures that it takes the model's place in. */
class ModelBesideAVectorTest {
    private static PortfolioDesk market(Version version, String put) {
        return new PortfolioDesk(
                version,
                "2027-02-19",
                "X kind=index price=6000 move_down=0.08 move_up=0.06",
                "P kind=put underlying=X expiry=2028-02-19 settles=pm " + put);
    }

    private static void supplyVector(PortfolioDesk market) {
        market.save(new Scenarios("P", Collections.nCopies(Scenarios.POINTS, Desk.price("1")), Desk.price("6000")));
    }

    private static void putOnSchedule(PortfolioDesk market, String account, String rates) {
        ScheduleRows rows = new ScheduleRows();
        rows.add(Rows.fields("schedule=" + account + " " + rates));
        market.save(rows.schedules().getFirst());
        market.save(Rows.of(RowKind.ACCOUNTS, "account=%s schedule=%s".formatted(account, account)));
    }

    private static List<Reason.Cause> causes(Margin margin) {
        assertThat(margin.incomplete()).isEqualTo(!margin.reasons().isEmpty());
        return margin.reasons().stream().map(Reason::cause).toList();
    }

    @ParameterizedTest
    @CsvSource({"strike=6600 price=591.21, CONTRADICTED_RATES", "strike=3000 price=0, NO_MODEL_PRICE"})
    void aScheduleThatWidensTheMovesKeepsTheFlag(String put, Reason.Cause cause) {
        PortfolioDesk market = market(Version.V7, put);
        String plain = market.open("portfolio", "P=-1");
        String wide = market.open("portfolio", "P=-1");
        putOnSchedule(market, plain, "long_rate=0.5");
        putOnSchedule(market, wide, "move_down=0.2");
        assertThat(causes(market.margin(plain))).containsExactly(cause);

        supplyVector(market);

        for (int restarts = 0; restarts < 2; restarts++) {
            assertThat(causes(market.margin(plain))).isEmpty();
            assertThat(causes(market.margin(wide))).containsExactly(cause);
            market.desk.restart();
        }
        assertThat(causes(market.margin(wide))).containsExactly(cause);
        market.waitHours(100);
        assertThat(causes(market.margin(plain))).contains(cause);
    }

    @Test
    void anUpgradeShowsTheDoubtAndTheRatesEndIt() {
        PortfolioDesk market = market(Version.V6, "strike=6600 price=591.21");
        String wide = market.open("portfolio", "P=10");
        putOnSchedule(market, wide, "move_down=0.2");
        supplyVector(market);
        assertThat(causes(market.margin(wide))).isEmpty();

        market.desk.rig.apply(new Activation(Version.V7));
        assertThat(causes(market.margin(wide))).containsExactly(Reason.Cause.CONTRADICTED_RATES);

        market.define("X interest_rate=0.045 yield=0.013");
        assertThat(causes(market.margin(wide))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"portfolio, -0.08, true", "portfolio, -0.001, true", "rules, -0.08, true", "portfolio, 0, false"})
    void soDoesAShockThatMovesTheOption(String method, String move, boolean isFlagged) {
        PortfolioDesk market = market(Version.V7, "strike=6600 price=591.21");
        String account = market.open(method, "P=10");
        supplyVector(market);
        Margin real = market.margin(account);
        assertThat(causes(real)).isEmpty();

        AccountCopy copy = market.desk.rig.await(done -> market.desk.rig.ledger.copy(account, done));
        Margin whatIf = Reference.value(copy.holdings(), new ShockedMarket(copy.market(), Desk.price(move), Map.of()))
                .margin();
        AccountCopies all = market.desk.rig.await(market.desk.rig.ledger::copyEveryone);
        Appraiser stress = new Appraiser(
                new ShockedMarket(all.market(), Desk.price(move), Map.of()),
                all.market().valuable());
        Margin stressed = all.use(accounts -> stress.value(accounts.getLast(), real));

        assertThat(causes(whatIf)).isEqualTo(isFlagged ? List.of(Reason.Cause.CONTRADICTED_RATES) : List.of());
        assertThat(stressed).isEqualTo(whatIf);
    }
}
