package org.shortfall.fix.reports;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.naming.Claims;
import org.shortfall.model.naming.Conditions;
import org.shortfall.model.naming.Conditions.Term;
import org.shortfall.model.naming.Denomination;
import org.shortfall.model.naming.Description;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.Roots;
import org.shortfall.model.naming.Symbols;

/** Reads which instrument one report or its leg is in, and its price in that instrument's units. */
final class Securities {
    private static final Set<Kind> PRICED_PER_100 = Set.of(Kind.BOND, Kind.FUTURE);
    private static final Set<String> QUANTITY_TYPES = Set.of("", "0", "1");

    /** With more, a fill that waits for a derivative which has no scale of its own is flagged whatever its underlying. */
    private static final int MOST_SCALES_KEPT = 8;

    private final FixSession session;
    private final Directory directory;
    private final Contracts contracts;

    /** The {@link Claims} that the report makes of instruments that are not defined. */
    private final Map<String, Set<String>> unchecked = new HashMap<>();

    /** The other checks that wait for those definitions. */
    private final Map<String, Conditions> conditions = new HashMap<>();

    private Contracts.@Nullable Found found;

    Securities(FixSession session, Directory directory, Contracts contracts) {
        this.session = session;
        this.directory = directory;
        this.contracts = contracts;
    }

    Directory directory() {
        return directory;
    }

    Map<String, String> claims() {
        if (unchecked.isEmpty()) {
            return Map.of();
        }
        Map<String, String> claims = new HashMap<>();
        unchecked.forEach((name, words) ->
                claims.put(name, conditions.getOrDefault(name, new Conditions()).after(String.join(" ", words))));
        claims.values().removeIf(String::isEmpty);
        return claims;
    }

    /** For an instrument that is not defined. Every check that needs the definition leaves what it would have compared here. */
    Conditions conditionsOn(String name) {
        unchecked.computeIfAbsent(name, _ -> new LinkedHashSet<>());
        return conditions.computeIfAbsent(name, _ -> new Conditions());
    }

    /** For an instrument that is not defined. A kind that is claimed already needs no more words if it passes. */
    void allow(String name, Predicate<Kind> test) {
        Set<String> claimed = unchecked.getOrDefault(name, Set.of());
        if (Description.ANY.stream().noneMatch(kind -> claimed.contains(Claims.of(kind)) && test.test(kind))) {
            conditionsOn(name).allow(test);
        }
    }

    /** For an instrument that is not defined: the kinds that the report has left open. */
    Stream<Kind> kindsOf(String name) {
        Set<String> words = unchecked.getOrDefault(name, Set.of());
        List<Kind> claimed = Description.ANY.stream()
                .filter(kind -> words.contains(Claims.of(kind)))
                .toList();
        return claimed.isEmpty() ? conditions.getOrDefault(name, new Conditions()).kinds().stream() : claimed.stream();
    }

    private void claim(String name, String words) {
        unchecked.computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(words);
    }

    /** For an instrument that is not defined. An empty currency claims nothing. */
    void claimCurrency(String name, String currency) {
        if (!currency.isEmpty()) {
            claim(name, Claims.of(Denomination.of(currency)));
        }
    }

    boolean namesOne(Tags tags, InstrumentFields block) {
        return tags.has(nameField(tags, block));
    }

    /** Whether a bust or correction has no name for its instrument, but other fields that say which it is or how it is paid for. */
    boolean describesWithoutNaming(Tags report) {
        InstrumentFields block = InstrumentFields.REPORT;
        return !namesOne(report, block) && block.describing().stream().anyMatch(report::states);
    }

    /** Those fields can't give the trade another instrument, so they must fit the one that it has. */
    void requireDescribes(Tags report, String traded, LocalDate tradeDate) {
        String described = search(report, InstrumentFields.REPORT, tradeDate, traded, false)
                .name();
        if (!unpadded(described).equals(unpadded(traded))) {
            throw new InvalidInputException("it describes " + described + ", and its trade is in " + traded);
        }
    }

    /** Whether the report gives nothing but a name that may be the root of a contract. */
    boolean namesNoKind(Tags report, String name) {
        Instrument defined = definition(name);
        return !name.isEmpty()
                && !report.has(Field.SECURITY_TYPE)
                && !report.has(Field.CFI_CODE)
                && !namesAContract(name, defined);
    }

    /** The instrument in whose terms a bust or correction is read: its trade's, if it names none or only a root. */
    String meantBy(Tags report, String name, String traded) {
        boolean meansIt = name.isEmpty() || (!traded.isEmpty() && namesNoKind(report, name) && isRootOf(name, traded));
        return meansIt ? traded : name;
    }

    /** Whether the price of a report that names no instrument, or what may be only a root, could be read otherwise in its trade's terms. */
    boolean pricesDependOnContract(String name, String currency) {
        Set<String> scaled = requireNonNullElse(session.priceScales(), Map.<String, BigDecimal>of())
                .keySet();
        return name.isEmpty()
                ? !scaled.isEmpty() || !currency.isEmpty()
                : scaled.stream().anyMatch(other -> isRootOf(name, other));
    }

    boolean isRootOf(String root, String contract) {
        return Roots.isRootOf(root, definition(root) != null, contract, definition(contract));
    }

    private static boolean namesAContract(String name, @Nullable Instrument defined) {
        return defined == null
                ? Symbols.isExchangeName(name) || Symbols.isOsi(name)
                : Description.CONTRACTS.contains(defined.kind());
    }

    String name(Tags report, LocalDate tradeDate) {
        return noted(contracts.find(
                report, tradeDate, directory, fields -> search(fields, InstrumentFields.REPORT, tradeDate)));
    }

    /** A venue may bust a contract under its product's code, with too few terms to name it. Empty for any other bust. */
    String rootInPlaceOfContract(Tags report, LocalDate tradeDate) {
        InstrumentFields block = InstrumentFields.REPORT;
        if (!namesOne(report, block) || Heading.ifReadable(() -> name(report, tradeDate)) != null) {
            return "";
        }
        String name = report.required(nameField(report, block));
        boolean isContract = Description.CONTRACTS.containsAll(
                block.describe(report, name, name).kinds());
        return isContract && !namesAContract(name, directory.find(name)) ? name : "";
    }

    /** The summary's own subtype, product and settlement count for each leg. */
    String nameOfLeg(Tags leg, LocalDate tradeDate) {
        return noted(search(leg, InstrumentFields.LEG, tradeDate));
    }

    private String noted(Contracts.Found contract) {
        found = contract;

        return contract.name();
    }

    /** It spares a second look-up of the instrument that was just named. */
    @Nullable
    Instrument definition(String name) {
        return found != null && found.name().equals(name) ? found.defined() : directory.find(name);
    }

    private Contracts.Found search(Tags tags, InstrumentFields block, LocalDate tradeDate) {
        Field field = nameField(tags, block);
        boolean bySymbol = field.equals(block.symbol());
        String name = tags.required(field)
                + (bySymbol ? tags.find(block.suffix()).map(it -> "." + it).orElse("") : "");
        return search(tags, block, tradeDate, name, bySymbol);
    }

    private Contracts.Found search(
            Tags tags, InstrumentFields block, LocalDate tradeDate, String name, boolean bySymbol) {
        String root = bySymbol
                ? name
                : tags.find(block.symbol())
                        .filter(symbol -> !symbol.equals(InstrumentFields.NO_SYMBOL))
                        .orElse(name);
        Description described = block.describe(tags, name, root);
        // A futures exchange gives the product's code as the Symbol, and the contract's name as its description.
        String own = tags.text(block.description());
        if (bySymbol && Symbols.isExchangeName(own) && !Symbols.isExchangeName(name)) {
            boolean isContract = Description.CONTRACTS.containsAll(described.kinds());
            boolean isOfSymbol =
                    directory.find(own) != null || Symbols.rootOf(own).equals(name);
            if (isContract || (described.kinds().equals(Description.ANY) && isOfSymbol)) {
                described = block.describe(tags, own, own);
            }
        }
        described = block.equals(InstrumentFields.LEG) ? inKindOfSummary(described, tags.message()) : described;
        // An OSI symbol names one contract, where the Symbol may be the underlying of several roots.
        List<String> symbols = Stream.of(block.id(), block.description(), block.symbol())
                .map(tags::first)
                .filter(Symbols::isOsi)
                .toList();
        Stream<Description> said = symbols.stream().map(osi -> block.describe(tags, osi, osi));
        Instrument named = symbols.isEmpty() ? null : directory.find(name);
        boolean namesMore = symbols.isEmpty() || (named != null && named.kind().isOption());
        List<Description> descriptions = Stream.concat(namesMore ? Stream.of(described) : Stream.of(), said)
                .map(each -> withScaledStrike(each, tags.text(block.symbol())))
                .map(each -> session.hasMonthlyOptions() ? each.withMonthlyOptions() : each)
                .toList();
        List<String> names =
                descriptions.stream().map(each -> each.identify(directory)).toList();
        for (String other : names.subList(1, names.size())) {
            if (!unpadded(other).equals(unpadded(names.getFirst()))) {
                throw new InvalidInputException("the report names both " + names.getFirst() + " and " + other);
            }
        }
        String chosen = Limits.name("instrument", names.getFirst());
        requireSameById(tags.first(block.id()), chosen);
        Kind kind = described.kinds().iterator().next();
        Instrument defined = directory.find(chosen);
        new DollarPairs(session, directory).requireQuotedInDollars(name, defined);
        if (described.kinds().size() == 1 && !kind.isOption() && defined == null) {
            claim(chosen, Claims.of(kind));
        }
        Set<Kind> stated = Symbols.isOsi(chosen) ? Description.OPTIONS : described.kinds();
        Set<Kind> kinds = defined == null ? stated : Set.of(defined.kind());
        requirePlain(tags, block, chosen, kinds, tradeDate);
        if (defined == null) {
            allow(
                    chosen,
                    each -> stated.contains(each)
                            && described(descriptions, each)
                            && isPlain(tags, block, chosen, each, tradeDate));
            descriptions.forEach(each -> awaitDefinition(chosen, each, tags.text(block.symbol())));
        }
        return new Contracts.Found(chosen, defined);
    }

    private static boolean described(List<Description> descriptions, Kind kind) {
        return descriptions.stream().allMatch(each -> each.kinds().contains(kind));
    }

    /** A name that was made from the terms is a contract's own, and no longer a code for the root. */
    private void awaitDefinition(String name, Description described, String symbol) {
        String root = name.equals(described.name()) ? described.root() : name;
        conditionsOn(name)
                .add(new Description(name, root, described.kinds(), described.maturity(), described.strike()));
        if (described.strike() != 0) {
            conditionsOn(name)
                    .add(Term.STRIKE, Decimals.toBigDecimal(described.strike()).multiply(scale(name, symbol)));
        }
    }

    private static void requirePlain(
            Tags tags, InstrumentFields block, String name, Set<Kind> kinds, LocalDate tradeDate) {
        SecurityKinds.requirePlain(tags, block, name, kinds, tradeDate);
        if (block.equals(InstrumentFields.LEG)) {
            SecurityKinds.requirePlain(tags.message(), InstrumentFields.REPORT, name, kinds, tradeDate);
        }
    }

    private static boolean isPlain(Tags tags, InstrumentFields block, String name, Kind kind, LocalDate tradeDate) {
        try {
            requirePlain(tags, block, name, Set.of(kind), tradeDate);
            return true;
        } catch (InvalidInputException _) {
            return false;
        }
    }

    /** A leg that states no kind, and names no contract, is of its summary's kind. Its name may be only the product's code. */
    private Description inKindOfSummary(Description leg, Tags summary) {
        boolean namesAContract = namesAContract(leg.name(), directory.find(leg.name()));
        if (!leg.kinds().equals(Description.ANY) || leg.maturity() != null || leg.strike() != 0 || namesAContract) {
            return leg;
        }
        Set<Kind> kinds = SecurityKinds.ofContracts(summary);
        // Options that are given by their terms or their own names may be traded against a stock.
        boolean mayBeStock = kinds.equals(Description.OPTIONS)
                && (summary.has(Field.LEG_STRIKE_PRICE)
                        || summary.every(Field.LEG_SYMBOL).distinct().count() > 1);
        return mayBeStock ? leg : new Description(leg.name(), leg.root(), kinds, null, 0);
    }

    /** A number is the venue's own code, whatever else has that name. An option's report may give its underlying's. */
    private void requireSameById(String id, String name) {
        boolean isComparable =
                !id.equals(name) && !Symbols.isOsi(id) && !id.chars().allMatch(Character::isDigit);
        Instrument byId = isComparable ? directory.find(id) : null;
        if (isComparable && directory.find(name) == null) {
            conditionsOn(name).add(Term.ID, id);
        }
        if (byId == null || unpadded(name).equals(unpadded(id))) {
            return;
        }
        Instrument named = directory.find(name);
        boolean mayBeItsUnderlying = named == null
                ? Symbols.isOsi(name) && !byId.kind().isOption()
                : named.underlying() != null && unpadded(named.underlying()).equals(unpadded(id));
        if (!mayBeItsUnderlying) {
            throw new InvalidInputException("the report names both " + name + " and " + byId.instrument());
        }
    }

    private String unpadded(String name) {
        Instrument defined = directory.find(name);
        return (defined == null ? name : defined.instrument()).replace(" ", "");
    }

    /** A venue that scales its prices may or may not scale its strikes, so the named option's own strike decides. */
    private Description withScaledStrike(Description described, String symbol) {
        Instrument named = described.strike() == 0 ? null : directory.find(described.name());
        if (named == null) {
            return described;
        }
        BigDecimal scaled = Decimals.toBigDecimal(described.strike()).multiply(scale(described.name(), symbol));
        return scaled.compareTo(Decimals.toBigDecimal(named.strike())) == 0
                ? new Description(
                        described.name(), described.root(), described.kinds(), described.maturity(), named.strike())
                : described;
    }

    /** Refuses a quantity that may not be in the units in which the instrument is held. */
    void requireUnits(Tags tags, InstrumentFields block, String name, BigDecimal size) {
        if (tags.has(Field.ICE_LOTS) && tags.number(Field.ICE_LOTS).compareTo(size) != 0) {
            throw tags.invalid(Field.ICE_LOTS, "the quantity, which may be a flow and not a number of contracts");
        }
        if (isStated(tags, block.factor())) {
            throw tags.invalid(block.factor(), "1");
        }
        String type = tags.text(Field.QTY_TYPE);
        if (!QUANTITY_TYPES.contains(type)) {
            throw tags.invalid(Field.QTY_TYPE, "units or contracts");
        }
        if (name.isEmpty() || (type.isEmpty() && !tags.has(block.multiplier()))) {
            return;
        }
        Instrument defined = definition(name);
        if (defined == null) {
            if (!type.equals("0") && isStated(tags, block.multiplier())) {
                claim(name, Claims.inContractsOf(tags.number(block.multiplier())));
                return;
            }
            if (type.equals("1")) {
                claim(name, Claims.IN_CONTRACTS);
            } else if (type.equals("0")) {
                conditionsOn(name).add(Term.UNITS, size);
            }
            if (tags.has(block.multiplier())) {
                conditionsOn(name).add(Term.SIZE, tags.number(block.multiplier()));
            }
            return;
        }
        if (!Description.CONTRACTS.contains(defined.kind())) {
            if (!type.equals("0") && isStated(tags, block.multiplier())) {
                throw tags.invalid(block.multiplier(), "1, and " + name + " is not held in contracts");
            }
            if (type.equals("1") && defined.kind() != Kind.STOCK) {
                throw tags.invalid(Field.QTY_TYPE, "units, in which " + name + " is booked");
            }
            return;
        }

        if (tags.has(block.multiplier()) && !Conditions.isSizeOf(defined, tags.number(block.multiplier()))) {
            throw tags.invalid(block.multiplier(), "that of " + name + ", " + defined.exactMultiplier());
        }
        if (type.equals("0") && Conditions.mayCountUnits(defined, size)) {
            throw tags.invalid(Field.QTY_TYPE, "contracts, in which " + name + " is booked");
        }
    }

    /** Senders that fill every field give a factor that does not apply as 0 or 1. */
    static boolean isStated(Tags tags, Field factor) {
        return tags.has(factor)
                && tags.number(factor).signum() != 0
                && tags.number(factor).compareTo(BigDecimal.ONE) != 0;
    }

    /** {@code currency} is empty if none is stated. */
    long price(Tags tags, InstrumentFields block, String name, String currency) {
        return price(tags, block, block.price(), name, currency);
    }

    long price(Tags tags, InstrumentFields block, Field field, String name, String currency) {
        BigDecimal price = perUnit(tags, block, field, name).multiply(scale(name, tags.text(block.symbol())));
        if (!currency.isEmpty()) {
            Denomination stated = Denomination.of(currency);
            Instrument defined = name.isEmpty() ? null : definition(name);
            if (defined == null && !name.isEmpty()) {
                claim(name, Claims.of(stated));
            }
            if (defined == null || defined.kind() != Kind.FX) {
                price = stated.convert(price, name, defined, directory);
            } else if (!stated.equals(Denomination.of(defined.instrument()))) {
                // In a trade of currencies, the one that is stated is the one that the side and the quantity are of.
                throw new InvalidInputException(
                        "the quantity is in %s, but %s is booked in %s".formatted(stated, name, defined.instrument()));
            }
        }
        return Decimals.of(field.toString(), price);
    }

    private BigDecimal perUnit(Tags tags, InstrumentFields block, Field field, String name) {
        return switch (tags.text(block.priceType())) {
            case "", "2" -> tags.number(field);
            case "1" -> percentOfPar(tags, field, name);
            default -> {
                if (!tags.has(block.parPrice())) {
                    throw tags.invalid(block.priceType(), "a price per unit or a percentage of par");
                }
                yield percentOfPar(tags, block.parPrice(), name);
            }
        };
    }

    private BigDecimal percentOfPar(Tags tags, Field field, String name) {
        Instrument defined = directory.find(name);
        if (defined == null && !name.isEmpty()) {
            allow(name, PRICED_PER_100::contains);
        }
        if (defined != null && !PRICED_PER_100.contains(defined.kind())) {
            throw new InvalidInputException(field + " is a percentage of par, but " + name + " is not a bond");
        }
        return tags.number(field);
    }

    private BigDecimal scale(String name, String symbol) {
        Map<String, BigDecimal> scales = session.priceScales();
        BigDecimal usual = requireNonNullElse(session.priceScale(), BigDecimal.ONE);
        if (scales == null) {
            return usual;
        }
        Optional<BigDecimal> own = Stream.of(name, symbol, Symbols.rootOf(name))
                .map(scales::get)
                .filter(Objects::nonNull)
                .findFirst();
        Instrument defined = own.isPresent() || name.isEmpty() ? null : directory.find(name);
        if (defined == null && own.isEmpty() && !name.isEmpty()) {
            List<String> scaled = scales.size() > MOST_SCALES_KEPT
                    ? List.of("*")
                    : scales.keySet().stream().sorted().toList();
            scaled.forEach(other -> conditionsOn(name).add(Term.SCALED, other));
        }
        String underlying = defined == null ? null : defined.underlying();
        if (underlying != null && (scales.containsKey(underlying) || scales.containsKey(Symbols.rootOf(underlying)))) {
            throw new InvalidInputException("price_scales has a scale for " + underlying + ", and none for " + name);
        }
        return own.orElse(usual);
    }

    private Field nameField(Tags tags, InstrumentFields block) {
        int tag = requireNonNullElse(session.instrumentTag(), Field.SYMBOL.tag());
        if (tag == Field.SYMBOL.tag()) {
            return tags.first(block.symbol()).equals(InstrumentFields.NO_SYMBOL) ? block.id() : block.symbol();
        }
        if (tag == Field.SECURITY_DESC.tag()) {
            return block.description();
        }
        return tag == Field.SECURITY_ID.tag() ? block.id() : Field.ofSession("the instrument's tag", tag);
    }
}
