package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Quantity;
import org.shortfall.model.ReportDetails.Busted;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.Roots;

/** What a bust of a spread's summary states of each leg. The shard compares that with the leg, as it does for any bust. */
final class BustedLegs {
    /**
     * What one leg of a bust states. Its figures are zero unless it states them.
     *
     * @param name it may be only the root of that leg's contract, and need not be defined. Empty if it has no symbol
     */
    record Named(String name, Quantity size, long price, Directory directory) {
        boolean fits(Execution leg) {
            String traded = leg.instrument();
            return name.isEmpty()
                    || directory.symbolOf(name).equals(directory.symbolOf(traded))
                    || Roots.isRootOf(name, directory.find(name) != null, traded, directory.find(traded));
        }

        boolean statesOtherFiguresThan(Execution leg) {
            return (size.signum() != 0 && !size.equals(leg.exactSize())) || (price != 0 && price != leg.price());
        }
    }

    static final Busted NOTHING = new Busted("", Quantity.ZERO, 0);

    private BustedLegs() {}

    /**
     * Empty if the bust states no figures, or those that stand.
     *
     * @param standing the booked legs, with any corrections
     * @param isKept whether the cluster has a name
     */
    static List<Busted> of(Notice.SpreadAmended bust, List<Execution> standing, Predicate<ExecutionId> isKept) {
        List<Busted> booked = standing.stream().map(BustedLegs::figures).toList();
        if (!bust.named().isEmpty() && bust.named().size() != booked.size()) {
            throw new InvalidInputException("the bust states other legs than its spread has");
        }
        boolean needsLots = bust.legs().stream().allMatch(leg -> leg.exactSize().signum() == 0);
        boolean hasOtherLots =
                nameByLots(standing.getFirst().id(), needsLots ? standing : bust.legs(), bust.lots()).stream()
                        .anyMatch(name -> !isKept.test(name.id()));
        if (hasOtherLots && !needsLots) {
            throw new InvalidInputException("the quantities of the bust's legs don't fit its " + Field.LAST_QTY);
        }
        List<Busted> byLots = hasOtherLots ? scaled(booked, bust.lots()) : List.of();
        if (bust.legs().isEmpty()) {
            return ofNamed(bust.named(), standing, byLots);
        }
        List<Busted> stated = bust.legs().stream().map(BustedLegs::figures).toList();
        if (stated.size() != booked.size()) {
            throw new InvalidInputException("the bust states other legs than its spread has");
        }
        if (!byLots.isEmpty()) {
            return IntStream.range(0, stated.size())
                    .mapToObj(i -> new Busted(
                            stated.get(i).instrument(),
                            byLots.get(i).size(),
                            stated.get(i).price()))
                    .toList();
        }
        return stated.containsAll(booked) ? List.of() : stated;
    }

    /** For a bust whose legs can't be read as fills. They may then be in any order, so a root takes the leg that no name does. */
    private static List<Busted> ofNamed(List<Named> named, List<Execution> standing, List<Busted> byLots) {
        List<Busted> stated =
                new ArrayList<>(byLots.isEmpty() ? Collections.nCopies(standing.size(), NOTHING) : byLots);
        BitSet taken = new BitSet();
        List<Named> narrowestFirst = named.stream()
                .sorted(Comparator.comparingLong(
                        leg -> standing.stream().filter(leg::fits).count()))
                .toList();
        // A bust that repeats a corrected spread's first figures must keep its order, since those show nothing here.
        boolean statesWhatStands = named.stream()
                .allMatch(
                        leg -> standing.stream().anyMatch(each -> leg.fits(each) && !leg.statesOtherFiguresThan(each)));
        for (Named leg : narrowestFirst) {
            int place = IntStream.range(0, standing.size())
                    .filter(i -> !taken.get(i) && leg.fits(standing.get(i)))
                    .boxed()
                    .min(Comparator.comparing(i -> statesWhatStands && leg.statesOtherFiguresThan(standing.get(i))))
                    .orElseThrow(() -> new InvalidInputException(
                            "the bust names " + leg.name + ", and its spread has no such leg"));
            taken.set(place);
            Quantity size = leg.size.signum() == 0 ? stated.get(place).size() : leg.size;
            if (!byLots.isEmpty() && !size.equals(byLots.get(place).size())) {
                throw new InvalidInputException(
                        "the bust's quantity of " + leg.name + " does not fit its " + Field.LAST_QTY);
            }
            stated.set(place, new Busted("", size, leg.price));
        }
        return stated.stream().allMatch(NOTHING::equals) ? List.of() : stated;
    }

    /** A name for the first leg that keeps its summary's quantity. Empty if the legs show that, as ratios in lowest terms do. */
    static List<ExecutionAlias> nameByLots(ExecutionId first, List<Execution> legs, BigDecimal lots) {
        BigDecimal millionths = lots.movePointRight(Quantity.PLACES);
        long divisor = divisorOf(legs.stream().map(Execution::exactSize));
        if (divisor == 0 || lots.signum() == 0 || millionths.compareTo(BigDecimal.valueOf(divisor)) == 0) {
            return List.of();
        }

        String words = OrderFill.HINT + lots.round(MathContext.DECIMAL64).stripTrailingZeros() + " lots in ";
        return List.of(new ExecutionAlias(first.derived(words), first.execId()));
    }

    private static long divisorOf(Stream<Quantity> sizes) {
        return sizes.map(size -> BigInteger.valueOf(size.millionths()))
                .reduce(BigInteger.ZERO, BigInteger::gcd)
                .longValueExact();
    }

    /** The legs of so many lots, by the booked legs' ratios in lowest terms. */
    private static List<Busted> scaled(List<Busted> booked, BigDecimal lots) {
        long divisor = divisorOf(booked.stream().map(Busted::size));
        return booked.stream()
                .map(leg -> lots.multiply(BigDecimal.valueOf(leg.size().millionths() / divisor)))
                .map(size -> new Busted("", Quantity.of("a leg's quantity", size), 0))
                .toList();
    }

    private static Busted figures(Execution leg) {
        return new Busted(leg.instrument(), leg.exactSize(), leg.price());
    }
}
