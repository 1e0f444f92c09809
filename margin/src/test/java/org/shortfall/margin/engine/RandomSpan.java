package org.shortfall.margin.engine;

import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.span.ClearingHouse;
import org.shortfall.margin.span.SpanContract;
import org.shortfall.model.Kind;
import org.shortfall.model.SpanPart;
import org.shortfall.model.span.SpanCommodity;
import org.shortfall.model.span.SpanCommodity.Tier;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.model.span.SpanSeries;
import org.shortfall.model.span.SpanSpread;
import org.shortfall.model.span.SpanSpread.Leg;

/** SPAN files of three commodities in each currency and three periods, with every kind of charge and a spread that is not implemented. */
final class RandomSpan {
    private static final List<String> PERIODS = List.of("202703", "202706", "202709");
    private static final int PER_CURRENCY = 3;
    private static final int COMMODITIES = 3 * PER_CURRENCY;

    private final Random random;
    private ClearingHouse house;

    RandomSpan(Random random) {
        this.random = random;
        nextFile();
    }

    void nextFile() {
        List<SpanCommodity> commodities = new ArrayList<>();
        List<SpanSeries> series = new ArrayList<>();
        List<Tier> tiers = List.of(new Tier(1, "202703", "202706", amount()));
        for (int i = 0; i < COMMODITIES; i++) {
            String code = "C" + i;
            commodities.add(new SpanCommodity(
                    code,
                    "",
                    tiers,
                    tiers,
                    tiers,
                    random.nextBoolean(),
                    List.of(spread("F", amount(), code, code), spread("F", amount(), code, code)),
                    List.of(new SpanCommodity.DeliveryRate("202703", amount(), amount())),
                    List.of()));
            PERIODS.forEach(period -> series.add(new SpanSeries("X:" + code + ":" + period, code, cells())));
        }
        List<SpanSpread> spreads = IntStream.range(0, 60)
                .mapToObj(i -> spread(
                        i < 57 ? "W" : "S",
                        BigDecimal.valueOf(random.nextInt(101), 2),
                        "C" + random.nextInt(COMMODITIES),
                        "C" + random.nextInt(COMMODITIES)))
                .toList();
        SpanHeader header = new SpanHeader(
                "HOUSE",
                LocalDate.EPOCH,
                "19700101",
                LocalDate.EPOCH,
                IntStream.range(0, 16).mapToObj(i -> i ^ 1).toList());
        house = new ClearingHouse(List.of(new SpanPart(header, 0, 1, commodities, spreads, series, null)));
    }

    /** Three in four of the futures and options get a contract of the present file. */
    Terms covering(Terms terms) {
        SpanContract contract = null;
        if ((terms.kind().isOption() || terms.kind() == Kind.FUTURE) && terms.currency() < 2 && random.nextInt(4) > 0) {
            int commodity = PER_CURRENCY * (terms.currency() + 1) + random.nextInt(PER_CURRENCY);
            contract = house.find(
                            "X:C" + commodity + ":" + PERIODS.get(random.nextInt(PERIODS.size())), terms.kind(), 0)
                    .getFirst();
        }
        return terms.withRisk(terms.risk().withSpan(contract));
    }

    private long[] cells() {
        long[] cells =
                random.longs(3 * SpanSeries.WIDTH, -50_000_000, 50_000_000).toArray();
        for (Kind kind : List.of(Kind.FUTURE, Kind.CALL, Kind.PUT)) {
            int at = (int) SpanSeries.keyOf(kind, 0) * SpanSeries.WIDTH;
            cells[at] = SpanSeries.keyOf(kind, 0);
            cells[at + SpanSeries.DELTA] = random.nextLong(-ONE, ONE);
            cells[at + SpanSeries.DELTA_SCALE] = random.nextBoolean() ? ONE : ONE / 5;
        }
        return cells;
    }

    private SpanSpread spread(String method, BigDecimal rate, String one, String other) {
        return new SpanSpread(0, method, rate, List.of(leg(one, true), leg(other, false)));
    }

    private Leg leg(String commodity, boolean onSideA) {
        return new Leg(
                commodity, random.nextInt(8) == 0 ? 1 : 0, null, onSideA, BigDecimal.valueOf(random.nextInt(1, 4)));
    }

    private BigDecimal amount() {
        return BigDecimal.valueOf(random.nextInt(2000), 2);
    }
}
