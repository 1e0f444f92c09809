package org.shortfall.model;

import java.util.List;

/** What a unit of an option gains at each of the ten points, from down5 to up5, as {@link Decimals}. */
public record Scenarios(String instrument, List<Long> gains) implements Input.ForEveryShard {
    public static final int POINTS = 10;

    public Scenarios {
        Limits.name("instrument", instrument);
        Limits.whole("the number of scenario values", gains.size(), POINTS, POINTS);
        gains.forEach(gain -> Limits.price("scenario value", gain));
        gains = Gains.copyOf(gains);
    }
}
