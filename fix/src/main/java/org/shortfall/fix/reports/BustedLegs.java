package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.shortfall.model.Execution;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Quantity;
import org.shortfall.model.ReportDetails.Busted;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.Roots;

/** What a bust of a spread's summary states of each leg. The shard compares that with the leg, as it does for any bust. */
final class BustedLegs {
    /** A defined instrument that a leg names. It may be only the root of that leg's contract. */
    record Named(String name, Directory directory) {
        boolean fits(Execution leg) {
            String traded = leg.instrument();
            return directory.symbolOf(name).equals(directory.symbolOf(traded))
                    || Roots.isRootOf(name, true, traded, directory.find(traded));
        }
    }

    private BustedLegs() {}

    /**
     * Empty if the bust states no figures, or those that stand.
     *
     * @param standing the booked legs, with any corrections
     */
    static List<Busted> of(Notice.SpreadAmended bust, List<Execution> standing) {
        List<Busted> booked = standing.stream().map(BustedLegs::figures).toList();
        if (bust.legs().isEmpty()) {
            for (Named leg : bust.named()) {
                if (standing.stream().noneMatch(leg::fits)) {
                    throw new InvalidInputException("the bust names " + leg.name + ", and its spread has no such leg");
                }
            }
            return bust.lots().signum() == 0 ? List.of() : scaled(booked, bust.lots());
        }
        List<Busted> stated = bust.legs().stream().map(BustedLegs::figures).toList();
        if (stated.size() != booked.size()) {
            throw new InvalidInputException("the bust states other legs than its spread has");
        }
        return stated.containsAll(booked) ? List.of() : stated;
    }

    /** A summary's own quantity is not kept. It is that of a leg with the ratio 1, or else the legs' greatest common divisor. */
    private static List<Busted> scaled(List<Busted> booked, BigDecimal lots) {
        long divisor = booked.stream()
                .map(leg -> BigInteger.valueOf(leg.size().millionths()))
                .reduce(BigInteger.ZERO, BigInteger::gcd)
                .longValueExact();
        if (divisor == 0
                || booked.stream().anyMatch(leg -> leg.size().toBigDecimal().compareTo(lots) == 0)) {
            return List.of();
        }
        return booked.stream()
                .map(leg -> lots.multiply(BigDecimal.valueOf(leg.size().millionths() / divisor)))
                .map(size -> new Busted("", Quantity.of("a leg's quantity", size), 0))
                .toList();
    }

    private static Busted figures(Execution leg) {
        return new Busted(leg.instrument(), leg.exactSize(), leg.price());
    }
}
