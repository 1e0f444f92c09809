package org.shortfall.ledger;

import static org.shortfall.model.Decimals.ONE;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.shortfall.model.Input;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Stated;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Records;

/** A {@link MixedJournal} with classes, groups, volatilities, rates, priced vectors and worthless options among its bodies. */
public final class RiskJournal {
    private final Random random;

    private RiskJournal(long seed) {
        random = new Random(seed);
    }

    public static List<Body> of(long seed, int bodies) {
        RiskJournal extra = new RiskJournal(seed);
        List<Body> journal = new ArrayList<>(MixedJournal.of(seed, bodies - bodies / 10));
        while (journal.size() < bodies) {
            int at = extra.random.nextInt(bodies / 10, journal.size());
            journal.add(
                    at,
                    new Records(
                            extra.random.nextLong(),
                            extra.inputs(at).stream().map(Stated::asEdit).toList()));
        }
        return journal;
    }

    private List<Input> inputs(long timeNs) {
        String option = pick(List.of("CALL", "PUT"));
        long price = random.nextLong(60 * ONE);
        return switch (random.nextInt(5)) {
            case 0 ->
                List.of(
                        new Scenarios(
                                option,
                                random.longs(Scenarios.POINTS, -ONE, ONE)
                                        .boxed()
                                        .toList(),
                                price),
                        new Tick(pick(List.of("ACME", "BETA")), price, timeNs));
            case 1 -> List.of(new Tick(option, 0, timeNs));
            case 2 ->
                List.of(InstrumentChange.ofRisk(
                        option, new RiskTerms(null, null, null, null, random.nextLong(ONE), null, null)));
            default ->
                List.of(InstrumentChange.ofRisk(
                        pick(MixedJournal.INSTRUMENTS),
                        new RiskTerms(
                                pick(List.of("ACME", "OIL", "LARGE")),
                                pick(List.of("G", "H")),
                                random.nextLong(ONE),
                                price,
                                null,
                                random.nextLong(ONE / 10),
                                random.nextLong(ONE / 10))));
        };
    }

    private String pick(List<String> names) {
        return names.get(random.nextInt(names.size()));
    }
}
