package org.shortfall.client.span;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.model.span.SpanReading;

/**
 * Chooses among a file's rate classes, such as maintenance and initial margin, or hedgers and speculators. Only the arrays and rates
 * of class 1 are read, so another class is charged if an {@code <adjRate>} derives it from those.
 *
 * @param named the class that the load asks for, or {@link SpanReading#MAINTENANCE}
 * @param withArrays the classes for which some contract has a risk array
 */
record RateClasses(List<Element> definitions, int named, Set<Integer> withArrays) {
    static final int BASE = 1;

    private static final int MOST = 100;

    /** What multiplies the figures of class 1 in this combined commodity. It is empty if the class is not derived from those. */
    Optional<BigDecimal> factorOf(Element commodity) {
        SortedSet<Integer> all = new TreeSet<>(withArrays);
        Stream.concat(definitions.stream(), commodity.all("adjRate")).forEach(each -> all.add(numberOf(each)));
        if (all.size() > MOST) {
            throw commodity.refusal("has over " + MOST + " rate classes");
        } else if (named != SpanReading.MAINTENANCE) {
            return derived(named, commodity, all, MOST);
        }
        List<Integer> maintenance = definitions.stream()
                .filter(each -> each.isTrue("isM") && each.textOf("pbc", "CORE").equals("CORE"))
                .map(RateClasses::numberOf)
                .toList();
        List<Optional<BigDecimal>> factors = all.stream()
                .filter(number -> maintenance.isEmpty() || maintenance.contains(number))
                .filter(number -> withArrays.contains(number)
                        || commodity.all("adjRate").anyMatch(rate -> numberOf(rate) == number))
                .map(number -> derived(number, commodity, all, MOST))
                .distinct()
                .toList();
        if (factors.size() > 1 || ofBaseOnItself(commodity).isPresent()) {
            String choices = all.stream()
                    .map(number -> "%d (%s%s)"
                            .formatted(
                                    number,
                                    describe(number),
                                    derived(number, commodity, all, MOST)
                                            .map(factor -> factor.toPlainString() + " x the arrays")
                                            .orElse("not implemented")))
                    .collect(Collectors.joining(", "));
            throw commodity.refusal(
                    "leaves unclear which rate class to charge. Name one with --rate-class or rate_class: " + choices);
        }
        return factors.isEmpty() ? Optional.empty() : factors.getFirst();
    }

    void requireNamedIn(Element house) {
        if (named != SpanReading.MAINTENANCE
                && !withArrays.contains(named)
                && Stream.concat(definitions.stream(), house.all("ccDef").flatMap(each -> each.all("adjRate")))
                        .noneMatch(each -> numberOf(each) == named)) {
            throw house.refusal("has no rate class " + named);
        }
    }

    /** The limit on steps ends a circle of classes that are derived from each other. */
    private Optional<BigDecimal> derived(int number, Element commodity, Set<Integer> all, int mostSteps) {
        if (number == BASE) {
            return Optional.of(all.size() == 1 ? ofBaseOnItself(commodity).orElse(BigDecimal.ONE) : BigDecimal.ONE);
        } else if (withArrays.contains(number) || mostSteps == 0) {
            return Optional.empty();
        }
        Optional<Element> own = commodity
                .all("adjRate")
                .filter(rate -> numberOf(rate) == number)
                .findFirst();
        return own.isEmpty()
                ? ofBaseOnItself(commodity)
                : derived(own.get().one("baseR").whole(), commodity, all, mostSteps - 1)
                        .map(base -> own.get().one("val").times(base).stripTrailingZeros());
    }

    /** Takasbank derives class 1 from itself by 0.75, and gives its maintenance class no factor. Only the loader can say which is meant. */
    private static Optional<BigDecimal> ofBaseOnItself(Element commodity) {
        return commodity
                .ofBaseRate("adjRate")
                .map(rate -> rate.one("val").decimal().stripTrailingZeros())
                .filter(factor -> factor.compareTo(BigDecimal.ONE) != 0)
                .findFirst();
    }

    private String describe(int number) {
        return definitions.stream()
                .filter(each -> numberOf(each) == number)
                .map(each -> "%s for account type %s, "
                        .formatted(each.isTrue("isM") ? "maintenance" : "initial", each.textOf("acctType", "?")))
                .collect(Collectors.joining());
    }

    private static int numberOf(Element rated) {
        return rated.one("r").whole();
    }
}
