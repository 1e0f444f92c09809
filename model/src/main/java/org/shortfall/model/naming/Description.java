package org.shortfall.model.naming;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;

/**
 * What a report says of its instrument.
 *
 * @param name the instrument's name, or for a contract perhaps only its root's or its underlying's
 * @param root the ticker, which differs from the name where instruments go by a code such as an ISIN
 * @param kinds those that it may be of
 * @param strike 0 if none is stated
 */
public record Description(
        String name, String root, Set<Kind> kinds, @Nullable Maturity maturity, long strike) {
    public static final Set<Kind> ANY = Set.copyOf(EnumSet.allOf(Kind.class));
    public static final Set<Kind> OPTIONS = Set.of(Kind.CALL, Kind.PUT);
    public static final Set<Kind> CONTRACTS = Set.of(Kind.CALL, Kind.PUT, Kind.FUTURE);

    /** The kinds that two statements about one instrument both allow. */
    public static Set<Kind> both(Set<Kind> one, Set<Kind> other) {
        if (one.equals(ANY) || other.equals(ANY)) {
            return one.equals(ANY) ? other : one;
        }
        Set<Kind> shared = one.stream().filter(other::contains).collect(Collectors.toSet());
        if (shared.isEmpty()) {
            throw new InvalidInputException(
                    "the instrument is said to be both a " + words(one) + " and a " + words(other));
        }
        return shared;
    }

    /**
     * The name to book under, which is never that of a contract's root or underlying. It need not be defined yet.
     *
     * @throws InvalidInputException if the description contradicts the definition, or fits no one contract
     */
    public String identify(Directory directory) {
        Description inName = Symbols.termsOfOsi(name);
        if (inName == null) {
            return identifyAsNamed(directory);
        }
        Instrument named = directory.find(name);
        // After a split, an option may still answer to a symbol that now belongs to another contract.
        boolean isOutdated =
                named != null && named.kind().isOption() && !new OptionSearch(inName, directory).fitsSymbol(named);
        if (named == null || isOutdated) {
            String defined = new OptionSearch(inName, directory).definedOrNull();
            if (defined != null) {
                return new Description(defined, defined, kinds, maturity, strike).identifyAsNamed(directory);
            }
            if (named != null) {
                throw inName.contradicts(named);
            }
        }
        return identifyAsNamed(directory);
    }

    /** The same, from a sender that means an option's standard expiry by a month alone. */
    public Description withMonthlyOptions() {
        return maturity == null
                ? this
                : new Description(name, root, kinds, new Maturity(maturity.month(), maturity.date(), true), strike);
    }

    private String identifyAsNamed(Directory directory) {
        if (strike != 0 || OPTIONS.containsAll(kinds)) {
            return new OptionSearch(new Description(name, root, both(kinds, OPTIONS), maturity, strike), directory)
                    .name();
        }
        if (kinds.equals(ANY) && maturity == null) {
            return name;
        }
        Instrument named = directory.find(name);
        if (named != null && named.kind().isOption() && kinds.equals(ANY)) {
            return new OptionSearch(new Description(name, root, OPTIONS, maturity, 0), directory).name();
        }
        // With no kind stated, a maturity is a future's unless the name is that of something else that has one.
        boolean matures = named == null
                ? !Symbols.couldNameAFuture(name) || Symbols.rootOfFuture(name) != null
                : named.kind() != Kind.BOND;
        if (kinds.equals(Set.of(Kind.FUTURE)) || (kinds.equals(ANY) && matures)) {
            return new FutureSearch(new Description(name, root, Set.of(Kind.FUTURE), maturity, 0), directory).name();
        }
        if (named != null && !kinds.contains(named.kind())) {
            throw contradicts(named);
        }
        return name;
    }

    /** Whether the name is a code, which can't be a root. */
    boolean isCoded() {
        return !name.equals(root);
    }

    InvalidInputException contradicts(Instrument defined) {
        Maturity expiry = defined.expiry() == null ? null : Maturity.on(defined.expiry());
        return new InvalidInputException("%s is defined as a %s, not a %s"
                .formatted(
                        defined.instrument(),
                        terms(Set.of(defined.kind()), expiry, defined.strike()),
                        terms(kinds, maturity, strike)));
    }

    @Override
    public String toString() {
        return root + " " + terms(kinds, maturity, strike);
    }

    private static String terms(Set<Kind> kinds, @Nullable Maturity maturity, long strike) {
        return words(kinds)
                + (maturity == null ? "" : " of " + maturity)
                + (strike == 0 ? "" : " at " + Decimals.format(strike));
    }

    private static String words(Set<Kind> kinds) {
        return kinds.stream()
                .sorted()
                .map(kind -> kind.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(" or "));
    }
}
