package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.margin.legacy.Version5Curve;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.model.Account;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Quantity;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;

/**
 * A market that creeps, jumps, changes its volatility, splits and runs for days. After every body the ledger must equal
 * the plain calculation, and a full repricing. A second replica skips
 * valuation and restarts, and must have the same state and answers whenever it is asked.
 */
class MovingMarketTest {
    private static final int BODIES = 300;
    private static final List<String> UNDERLYINGS = List.of("STOCK", "INDEX", "FUTURE");
    private static final List<String> ACCOUNTS = List.of("A", "B", "C", "D", "E", "F");
    private static final int OPTIONS = 15;
    private static final LocalDate START = LocalDate.of(2027, 2, 19);
    private static final int DAYS_TO_RUN = 120;

    private final double[] prices = {100, 4000, 70};
    private final double[] strikes = new double[OPTIONS];
    private double volatility = 0.3;
    private long nowNs = (START.toEpochDay() * 24 + 12) * 3600 * SECOND;
    private Random random;
    private int splits;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReplicaFollowsTheMarket(int seed) {
        random = new Random(seed);
        Rig steady = new Rig(1, seed);
        Rig restless = new Rig(3, seed);

        for (int step = 0; step < BODIES; step++) {
            Body body = step == 0 ? Epoch.of(nowNs, Marks.NONE) : step == 1 ? book() : next();
            steady.apply(body);
            restless.ledger.apply(Rig.bytes(body));
            for (String account : step == 0 ? List.<String>of() : ACCOUNTS) {
                check(steady, account);
            }
            if (step > 0 && random.nextInt(20) == 0) {
                restless.ledger.catchingUp(false);
                Rig.Saved saved = restless.snapshot();
                assertThat(saved.digest).isEqualTo(steady.snapshot().digest);
                restless = random.nextBoolean() ? restless : Rig.restored(saved.chunks, 1 + random.nextInt(4), seed);
                for (String account : ACCOUNTS) {
                    assertThat(restless.read(account)).isEqualTo(steady.read(account));
                }
                restless.ledger.catchingUp(random.nextBoolean());
            }
        }
    }

    private static void check(Rig rig, String account) {
        AccountCopy copy = rig.await(done -> rig.ledger.copy(account, done));
        Margin answer = rig.margin(account);
        assertThat(answer)
                .isEqualTo(Reference.value(copy.holdings(), copy.market()).margin());

        Market repriced = new Market() {
            @Override
            public MarkedTerms listing(int instrument) {
                return copy.market().listing(instrument);
            }

            @Override
            public int today() {
                return copy.market().today();
            }

            @Override
            public RiskVector vector(int option) {
                RiskVector kept = copy.market().vector(option);
                return kept instanceof RiskVector.Supplied supplied
                                && supplied.standsAt(
                                        listing(listing(option).terms().underlying())
                                                .mark())
                        ? kept
                        : Market.super.vector(option);
            }
        };
        assertThat(answer.requirement())
                .isEqualTo(Reference.value(copy.holdings(), repriced).margin().requirement());
    }

    /** Ids follow the order of definition: the underlyings, and then the options, dealt to them in turn. */
    private Records book() {
        List<Input> inputs = new ArrayList<>(List.of(
                Rows.terms("STOCK kind=stock price=100 max_move=10"),
                Rows.terms(
                        "INDEX kind=index price=4000 move_down=0.08 move_up=0.06 max_move=10 interest_rate=0.01 yield=0.01"),
                Rows.terms("FUTURE kind=future price=70 multiplier=1000 contract_margin=6000 max_move=10")));
        for (int option = 0; option < OPTIONS; option++) {
            strikes[option] = Math.rint(prices[option % 3] * random.nextDouble(0.85, 1.15));
            inputs.add(Rows.terms("O%d kind=%s underlying=%s strike=%s price=%s expiry=%s%s"
                    .formatted(
                            option,
                            option % 2 == 0 ? "call" : "put",
                            UNDERLYINGS.get(option % 3),
                            strikes[option],
                            Decimals.format(quote(option)),
                            START.plusDays(DAYS_TO_RUN),
                            option % 5 == 0 ? " volatility=0.3" : "")));
        }
        for (String account : ACCOUNTS) {
            inputs.add(Account.complete(account, Method.PORTFOLIO, BigDecimal.ZERO));
            for (int option : random.ints(0, OPTIONS)
                    .distinct()
                    .limit(1 + ACCOUNTS.indexOf(account))
                    .toArray()) {
                inputs.add(new OpeningPosition(account, "", "O" + option, random.nextBoolean() ? 10 : -10));
            }
        }
        inputs.add(new OpeningPosition("E", "", "STOCK", 500));
        inputs.add(new OpeningPosition("F", "", "FUTURE", Quantity.of(-5), 70 * ONE));
        return new Records(random.nextLong(), inputs);
    }

    private Body next() {
        int draw = random.nextInt(100);
        nowNs += draw < 5 ? 20 * 3600 * SECOND : SECOND;
        if (draw == 5 && splits < 2) {
            prices[0] /= 2;
            IntStream.range(0, OPTIONS).filter(option -> option % 3 == 0).forEach(option -> strikes[option] /= 2);
            return new Records(random.nextLong(), List.of(Split.inEffect("actions", ++splits, "STOCK", 2, 1, nowNs)));
        } else if (draw >= 6 && draw < 10) {
            List<Long> gains = random.longs(Scenarios.POINTS, -ONE, ONE).boxed().toList();
            long request = random.nextLong();
            int option = random.nextInt(OPTIONS);
            return new Records(
                    request, List.of(new Scenarios("O" + option, gains, Math.round(prices[option % 3] * ONE))));
        }
        volatility = Math.clamp(volatility * (1 + 0.004 * random.nextGaussian()), 0.2, 0.5);
        Marks.Builder marks = new Marks.Builder(3 + OPTIONS);
        for (int id = 0; id < 3; id++) {
            prices[id] *= 1 + (draw > 95 ? 0.02 : 0.0005) * random.nextGaussian();
            marks.add(id, Math.round(prices[id] * ONE), nowNs);
        }
        for (int option = 0; option < OPTIONS; option++) {
            marks.add(3 + option, quote(option), nowNs);
        }
        return Epoch.of(nowNs, marks.build());
    }

    private long quote(int option) {
        double years = (START.toEpochDay() + DAYS_TO_RUN - nowNs / (86_400.0 * SECOND)) / 365;
        double price = prices[option % 3];
        Version5Curve.Payoff payoff = Version5Curve.Payoff.of(option % 2 == 0, strikes[option], 0, 0, years);
        return Math.round(ONE
                * Version5Curve.stated(payoff, price, volatility * Math.sqrt(years), false)
                        .valueAt(price, 1));
    }
}
