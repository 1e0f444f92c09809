package org.shortfall.margin.engine;

import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.margin.rules.RiskProfile;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.HouseRates;
import org.shortfall.model.Limits;

/** Three house schedules with rows of every kind, whose terms are sometimes below the regulatory ones. */
record RandomSchedules(Random random, int instruments, long addedToLongRates) {
    private static final int COUNT = 3;

    /** One of the schedules is new or replaced. */
    Map<String, HouseSchedule> after(Map<String, HouseSchedule> before) {
        Map<String, HouseSchedule> all = new HashMap<>(before);
        all.put(
                "S" + (before.size() < COUNT ? before.size() : random.nextInt(COUNT)),
                new HouseSchedule(
                        BigDecimal.valueOf(random.nextInt(3) == 0 ? random.nextInt(10_000_000) : 0, 2),
                        byId(),
                        byId(),
                        Map.of("L" + random.nextInt(2), rates()),
                        random.nextInt(4) == 0 ? HouseRates.NONE : rates()));
        return all;
    }

    String name() {
        return random.nextInt(5) == 0 ? null : "S" + random.nextInt(COUNT);
    }

    /** Most changes of terms keep the label, because a new label takes the positions out of their nets. */
    Terms labelled(int instrument, Terms terms) {
        int label = (random.nextInt(6) == 0 ? random.nextInt(3) : instrument) % 3;
        Terms labelled = terms.withRisk(terms.risk().withLabel(label == 2 ? null : "L" + label));
        boolean isFund = terms.rates().ownLeverage() != null && terms.risk().riskClass() != RiskProfile.NO_CLASS;
        // Every other fund has the label only by way of its index.
        return isFund && instrument % 2 == 0 ? terms.withRisk(terms.risk().following(labelled)) : labelled;
    }

    private Map<Integer, HouseRates> byId() {
        return random.ints(random.nextInt(3), 0, 2 + instruments / 4)
                .distinct()
                .boxed()
                .collect(Collectors.toMap(id -> id, _ -> rates()));
    }

    private HouseRates rates() {
        Long addonRate = rate(2 * ONE);
        Long longRate = rate(2 * ONE);
        return new HouseRates(
                longRate == null ? null : longRate + addedToLongRates,
                rate(Limits.MAX_RATE),
                rate(Limits.MAX_RATE),
                rate(ONE),
                rate(Limits.MAX_RATE),
                addonRate,
                addonRate == null ? null : random.nextLong(20_000) >> random.nextInt(12));
    }

    private Long rate(long most) {
        return random.nextInt(3) == 0 ? null : random.nextLong(1 + (random.nextInt(6) == 0 ? most : ONE * 7 / 10));
    }
}
