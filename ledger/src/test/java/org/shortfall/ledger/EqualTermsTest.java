package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.model.rows.ScheduleRows;
import org.shortfall.protocol.Activation;

/** Two ways to state the same terms give the same requirement. Each case first shows what version 6 asked for. */
class EqualTermsTest {
    private static final String TODAY = "2027-02-19";

    /** Semicolons divide the schedule's rows. */
    private static String open(PortfolioDesk market, String rows, String method, String positions) {
        ScheduleRows all = new ScheduleRows();
        for (String row : rows.split("; ", -1)) {
            all.add(Rows.fields("schedule=S " + row));
        }
        market.save(all.schedules().getFirst());
        String account = market.open(method, positions);
        market.save(Rows.of(RowKind.ACCOUNTS, "account=%s schedule=S stated_at=%s".formatted(account, market.nowS)));
        return account;
    }

    private static void assertUpgrade(PortfolioDesk market, String account, double before, double after) {
        assertThat(market.requirement(account)).isEqualTo(before);
        market.desk.rig.apply(new Activation(Version.V7));
        assertThat(market.requirement(account)).isEqualTo(after);
        market.desk.restart();
        assertThat(market.requirement(account)).isEqualTo(after);
        assertThat(market.margin(account).reasons()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "class=X, DOWN=-10000, 160000, 500000",
        "class=X, DOWN=10000, 500000, 120000",
        "class=X, DOWN=10000 X=20000, 380000, 0",
        "instrument=X, UP=10000, 160000, 500000",
        "label=broad, DOWN=-10000, 160000, 500000"
    })
    void aFundFollowsTheMovesThatAScheduleGivesItsIndex(String target, String positions, double before, double after) {
        PortfolioDesk market = new PortfolioDesk(
                Version.V6,
                TODAY,
                "X kind=stock price=100 move_down=0.08 move_up=0.06 label=broad",
                "UP kind=stock price=100 class=X leverage=2 move_down=0.16 move_up=0.12",
                "DOWN kind=stock price=100 class=X leverage=-2 move_down=0.12 move_up=0.16");

        assertUpgrade(market, open(market, target + " move_down=0.25", "portfolio", positions), before, after);
    }

    @Test
    void aFundFollowsItsIndexToAnotherLabel() {
        PortfolioDesk market = new PortfolioDesk(
                "X kind=index price=100",
                "Y kind=stock price=1 label=wild",
                "UP kind=stock price=100 class=X leverage=2");
        String account = open(market, "label=wild move_down=0.4", "portfolio", "UP=100");
        assertThat(market.requirement(account)).isEqualTo(3000);

        market.define("X label=wild");

        assertThat(market.requirement(account)).isEqualTo(8000);
    }

    @Test
    void aStockWithNoLoanValueOffsetsNothingInItsGroup() {
        String stock = " kind=stock price=100 group=BANKS offset=0.9";
        PortfolioDesk market = new PortfolioDesk(Version.V6, TODAY, "X" + stock, "Y" + stock);

        assertUpgrade(
                market, open(market, "instrument=X long_rate=1", "portfolio", "X=10000 Y=-10000"), 865_000, 1_150_000);
    }

    /** The threshold buys 199 shares. */
    @ParameterizedTest
    @CsvSource({"price=120, 7575", "price=12000 multiplier=0.01, 15000"})
    void aSchedulesAddOnIsTheSameInPenceAndInPounds(String quotation, double before) {
        PortfolioDesk market = new PortfolioDesk(
                Version.V6, TODAY, "GBP kind=fx price=1.25 long_rate=0", "X kind=stock currency=GBP " + quotation);

        assertUpgrade(market, open(market, "addon_rate=0.5 addon_above=29900", "rules", "X=200"), before, 7575);
    }

    @ParameterizedTest
    @CsvSource({"0.01, 2000000, 140000", "0.005, 4000000, 50000"})
    void aBondsFloorIsOnItsCurrentFace(String multiplier, int face, double before) {
        PortfolioDesk market = new PortfolioDesk(Version.V6, TODAY, "B kind=bond price=10 multiplier=" + multiplier);

        assertUpgrade(market, market.open("rules", "B=" + face), before, 140_000);
    }

    /** Offsets do not reduce a surcharge for moves, so only the stocks in no group get wider ones. */
    @Test
    void aScheduleAsksWhatTheSameTermsInTheInstrumentsWould() {
        Random random = new Random(1);
        List<String> names = List.of("X", "G1", "G2", "G3", "UP", "DOWN", "PUT", "CALL");
        List<String> plain = List.of(
                "X kind=stock price=100",
                "G1 kind=stock price=40 group=G offset=0.9",
                "G2 kind=stock price=70 group=G offset=0.5",
                "G3 kind=stock price=20 class=G1",
                "UP kind=stock price=30 class=X leverage=2",
                "DOWN kind=stock price=50 class=X leverage=-2",
                "PUT kind=put price=3 underlying=DOWN strike=48 expiry=2027-06-18",
                "CALL kind=call price=2 underlying=G1 strike=42 expiry=2027-06-18");
        for (int trial = 0; trial < 60; trial++) {
            List<String> raised = new ArrayList<>(plain);
            List<String> rows = new ArrayList<>();
            for (int stock = 0; stock < 4; stock++) {
                String terms = stock == 0
                        ? " move_down=0.%d move_up=0.%d short_rate=0.6"
                                .formatted(random.nextInt(15, 45), random.nextInt(15, 45))
                        : random.nextBoolean() ? " long_rate=1" : " long_rate=0.5 option_rate=0.3";
                raised.set(stock, plain.get(stock) + terms);
                rows.add("instrument=" + names.get(stock) + terms);
            }
            String method = trial % 4 == 0 ? "rules" : "portfolio";
            // No netting set is charged less than by the regulatory terms, so each account holds only one.
            boolean holdsGroup = random.nextBoolean();
            String positions = names.stream()
                    .filter(name -> name.matches("G.|CALL") == holdsGroup)
                    .map(name -> name + "=" + (2 * random.nextInt(-5, 5) + 1) * (names.indexOf(name) < 6 ? 100 : 1))
                    .collect(Collectors.joining(" "));
            PortfolioDesk market = new PortfolioDesk(plain.toArray(String[]::new));
            double stated = new PortfolioDesk(raised.toArray(String[]::new)).requirement(method, positions);

            assertThat(market.requirement(open(market, String.join("; ", rows), method, positions)))
                    .as("%s under %s", positions, rows)
                    .isEqualTo(Math.max(stated, market.requirement(method, positions)));
        }
    }

    @ParameterizedTest
    @CsvSource({"price=0.5, 465625", "price=50 multiplier=0.01, 156250"})
    void aLiquidQuantityIsInSharesWhateverTheQuotation(String quotation, double before) {
        PortfolioDesk market = new PortfolioDesk(
                Version.V6,
                TODAY,
                "GBP kind=fx price=1.25 long_rate=0",
                "X kind=stock currency=GBP liquid_quantity=10000 addon_rate=0.5 " + quotation);

        assertUpgrade(market, market.open("rules", "X=1000000"), before, 465_625);
    }
}
