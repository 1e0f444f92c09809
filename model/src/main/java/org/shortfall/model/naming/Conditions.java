package org.shortfall.model.naming;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;

/**
 * What a report states of an undefined instrument besides its {@link Claims}, whose words it follows. The definition must pass the
 * checks that the report would have met had it come first. The words are journaled, so they must not change.
 */
public final class Conditions {
    private static final String SEPARATOR = "; ";

    /** Sources differ over whether a bond's maturity on a holiday moves to a business day. */
    private static final int MOST_DAYS_APART = 5;

    public enum Term {
        /** It is of one of these kinds. */
        KIND,
        ROOT,
        MONTH,
        /** The same, from a sender that means the month's standard option by it. */
        MONTHLY,
        EXPIRY,
        /** As stated, or as scaled. */
        STRIKE,
        /** A day or a month, if it is a bond. */
        MATURITY,
        /** If it is a contract. */
        SIZE,
        /** The quantity is this many units, which may not be contracts. */
        UNITS,
        /** Of its strike, if it is an option. */
        CURRENCY,
        /** The currency in which a leg is settled. */
        SETTLED,
        /** Other names of it or of its underlying. */
        ID,
        /** If it is an option. */
        UNDERLYING,
        /** The prices of these have a scale that was not applied, so it must have another underlying. */
        SCALED,

        /** The stated amounts fit a multiplier in one of these intervals, if its value is paid. */
        MULTIPLIER,

        /** Those amounts can be compared only if it is in this currency. */
        CHARGED
    }

    /** Null if no amount has been stated. */
    private @Nullable List<Interval> multipliers;

    private final Map<Term, Set<String>> stated = new EnumMap<>(Term.class);

    public void add(Term term, Object value) {
        String text =
                value instanceof BigDecimal number ? number.stripTrailingZeros().toPlainString() : value.toString();
        stated.computeIfAbsent(term, _ -> new LinkedHashSet<>()).add(text);
    }

    public void add(Description described) {
        Maturity maturity = described.maturity();
        if (described.isCoded() && (maturity != null || described.strike() != 0)) {
            add(Term.ROOT, described.root());
        }
        if (maturity != null && maturity.month() != null) {
            add(maturity.isMonthly() ? Term.MONTHLY : Term.MONTH, maturity.month());
        }
        if (maturity != null && maturity.date() != null) {
            add(Term.EXPIRY, maturity.date());
        }
        if (described.strike() != 0) {
            add(Term.STRIKE, Decimals.toBigDecimal(described.strike()));
        }
    }

    /** Rules out the kinds that fail the test. */
    public void allow(Predicate<Kind> test) {
        Set<Kind> kinds = kinds();
        if (!kinds.stream().allMatch(test)) {
            stated.put(Term.KIND, new LinkedHashSet<>());
            kinds.stream().sorted().filter(test).forEach(kind -> add(Term.KIND, Claims.of(kind)));
        }
    }

    /** Rules out every other multiplier for an instrument that is {@linkplain #isPaidInFull paid in full}. */
    public void allowMultipliers(List<Interval> allowed) {
        Stream<Interval> left = multipliers == null
                ? allowed.stream()
                : multipliers.stream().flatMap(before -> allowed.stream().map(before::overlap));
        multipliers = left.filter(each -> !each.isEmpty() && each.most().signum() > 0)
                .distinct()
                .toList();
        stated.put(
                Term.MULTIPLIER,
                new LinkedHashSet<>(
                        multipliers.isEmpty()
                                ? List.of("0..0")
                                : multipliers.stream().map(Interval::inBrief).toList()));
    }

    /** A future's value is never paid, and a currency's may be stated in either currency. */
    public static boolean isPaidInFull(Kind kind) {
        return kind != Kind.FUTURE && kind != Kind.FX;
    }

    public static boolean limitMultiplier(String words) {
        return words.contains(SEPARATOR + Term.MULTIPLIER.name().toLowerCase(Locale.ROOT));
    }

    /** The words to journal. */
    public String after(String claims) {
        String words = stated.entrySet().stream()
                .map(each -> SEPARATOR + each.getKey().name().toLowerCase(Locale.ROOT) + " "
                        + String.join("|", each.getValue()))
                .collect(joining("", claims, ""));
        return claims.isEmpty() && !words.isEmpty() ? "any" + words : words;
    }

    public static boolean areIn(String words) {
        return words.contains(SEPARATOR);
    }

    /**
     * Whether the instrument that is now defined under the name meets both the claims and the conditions in these words.
     *
     * @param definitions by any name
     */
    public static boolean areMet(String words, String name, Function<String, @Nullable Instrument> definitions) {
        Instrument defined = definitions.apply(name);
        List<String> parts = List.of(words.split(SEPARATOR, -1));
        String claims = parts.getFirst().equals("any") ? "" : parts.getFirst();
        if (defined == null || Claims.metBy(defined).noneMatch(claims::equals)) {
            return false;
        }
        try {
            Conditions read = new Conditions();
            parts.stream().skip(1).forEach(read::parse);
            return read.describes(name, defined)
                    && read.fitsTerms(defined)
                    && read.fitsAmounts(defined)
                    && read.fitsOthers(defined, definitions);
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
            // Any sender of fills may journal any words.
            return false;
        }
    }

    private void parse(String part) {
        int space = Math.max(0, part.indexOf(' '));
        Term term = Term.valueOf(part.substring(0, space).toUpperCase(Locale.ROOT));
        Arrays.stream(part.substring(space + 1).split("\\|", -1)).forEach(value -> add(term, value));
    }

    private boolean describes(String name, Instrument defined) {
        YearMonth month = first(Term.MONTH)
                .or(() -> first(Term.MONTHLY))
                .map(YearMonth::parse)
                .orElse(null);
        LocalDate expiry = first(Term.EXPIRY).map(LocalDate::parse).orElse(null);
        Maturity maturity =
                month == null && expiry == null ? null : new Maturity(month, expiry, stated.containsKey(Term.MONTHLY));
        boolean hasStrike =
                numbers(Term.STRIKE).anyMatch(strike -> strike.compareTo(Decimals.toBigDecimal(defined.strike())) == 0);
        if (!kinds().contains(defined.kind()) || hasStrike != stated.containsKey(Term.STRIKE)) {
            return false;
        }
        Directory alone = Directory.of(
                List.of(defined), name.equals(defined.instrument()) ? Map.of() : Map.of(name, defined.instrument()));
        Description described = new Description(
                name,
                first(Term.ROOT).orElse(name),
                Set.of(defined.kind()),
                maturity,
                hasStrike ? defined.strike() : 0);
        boolean mayMature = Description.CONTRACTS.contains(defined.kind()) || defined.kind() == Kind.BOND;
        return (maturity == null || mayMature) && alone.find(described.identify(alone)) != null;
    }

    private boolean fitsTerms(Instrument defined) {
        if (defined.kind() != Kind.FX
                && !all(Term.SETTLED).allMatch(Denomination.of(defined).currency()::equals)) {
            return false;
        }
        if (!Description.CONTRACTS.contains(defined.kind())) {
            return defined.kind() != Kind.BOND
                    || all(Term.MATURITY)
                            .allMatch(stated -> daysOf(stated).anyMatch(day -> maturesAbout(defined, day)));
        }
        return numbers(Term.SIZE).allMatch(size -> isSizeOf(defined, size))
                && numbers(Term.UNITS).noneMatch(quantity -> mayCountUnits(defined, quantity))
                && (!defined.kind().isOption()
                        || all(Term.CURRENCY).allMatch(Denomination.of(defined).currency()::equals));
    }

    private boolean fitsAmounts(Instrument defined) {
        return !stated.containsKey(Term.MULTIPLIER)
                || !isPaidInFull(defined.kind())
                || !all(Term.CHARGED).allMatch(defined.currency()::equals)
                || all(Term.MULTIPLIER)
                        .map(text -> Interval.parse(text, Conditions::number))
                        .anyMatch(allowed ->
                                allowed.contains(defined.exactMultiplier().toBigDecimal()));
    }

    private boolean fitsOthers(Instrument defined, Function<String, @Nullable Instrument> definitions) {
        String on = defined.underlying();
        Instrument underlying = on == null ? null : definitions.apply(on);
        return defined(all(Term.ID), definitions).allMatch(other -> other.equals(defined) || other.equals(underlying))
                && mayBeOn(defined, all(Term.UNDERLYING), definitions)
                && (on == null
                        || all(Term.SCALED)
                                .noneMatch(scaled ->
                                        scaled.equals("*") || scaled.equals(on) || scaled.equals(Symbols.rootOf(on))));
    }

    public static boolean maturesAbout(Instrument bond, LocalDate stated) {
        return bond.expiry() == null || Math.abs(stated.until(bond.expiry(), ChronoUnit.DAYS)) <= MOST_DAYS_APART;
    }

    private static Stream<LocalDate> daysOf(String dayOrMonth) {
        return dayOrMonth.length() == "yyyy-mm".length()
                ? new Maturity(YearMonth.parse(dayOrMonth), null).days()
                : Stream.of(LocalDate.parse(dayOrMonth));
    }

    /** Senders that fill every field give a size that they don't know as 0. */
    public static boolean isSizeOf(Instrument contract, BigDecimal size) {
        return size.signum() == 0 || Claims.sizesOf(contract).anyMatch(each -> each.compareTo(size) == 0);
    }

    /** Some venues say units of every quantity, so only one that could be a count of units is in doubt. */
    public static boolean mayCountUnits(Instrument contract, BigDecimal quantity) {
        BigDecimal multiplier = contract.exactMultiplier().toBigDecimal();
        return multiplier.compareTo(BigDecimal.ONE) > 0
                && quantity.remainder(multiplier).signum() == 0;
    }

    /** False for an option on none of these. A name of another kind, such as a stock's for a future, may be only the product's code. */
    public static boolean mayBeOn(
            Instrument option, Stream<String> symbols, Function<String, @Nullable Instrument> definitions) {
        List<Instrument> named = defined(symbols, definitions).toList();
        Instrument own = named.isEmpty() || !option.kind().isOption() || option.underlying() == null
                ? null
                : definitions.apply(option.underlying());
        return own == null || named.contains(own) || named.stream().noneMatch(other -> other.kind() == own.kind());
    }

    private static Stream<Instrument> defined(
            Stream<String> names, Function<String, @Nullable Instrument> definitions) {
        return names.flatMap(name -> Stream.ofNullable(definitions.apply(name)));
    }

    public Set<Kind> kinds() {
        return stated.containsKey(Term.KIND)
                ? all(Term.KIND)
                        .map(kind -> Kind.valueOf(kind.toUpperCase(Locale.ROOT)))
                        .collect(toSet())
                : Description.ANY;
    }

    private Stream<String> all(Term term) {
        return stated.getOrDefault(term, Set.of()).stream();
    }

    private Optional<String> first(Term term) {
        return all(term).findFirst();
    }

    private Stream<BigDecimal> numbers(Term term) {
        return all(term).map(Conditions::number);
    }

    /** An exponent is not read, since a few characters could then make a number that takes for ever to divide. */
    private static BigDecimal number(String text) {
        return new BigDecimal(text.replaceAll("[eE]", "?"));
    }
}
