package org.shortfall.model.naming;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.SettlementTime;

/** Names an option on a stock, an index or a future. */
record OptionSearch(Description wanted, Directory directory) {
    /** A standard contract is on 100 shares, and is priced by the share or as a whole. */
    private static final Set<Multiplier> STANDARD_SIZES = Set.of(Multiplier.parse("100"), Multiplier.parse("1"));

    String name() {
        Instrument named = directory.find(wanted.name());
        if (named != null && named.kind().isOption()) {
            if (!agrees(named)) {
                throw wanted.contradicts(named);
            }
            return wanted.name();
        }
        if (named == null && (wanted.isCoded() || Symbols.couldNameAnOption(wanted.name()))) {
            return wanted.name();
        }
        Maturity maturity = wanted.maturity();
        if (maturity == null || wanted.strike() == 0 || wanted.kinds().size() > 1) {
            throw new InvalidInputException(
                    "the " + wanted + " names no one option: that takes put or call, a strike and a maturity");
        }
        return maturity.date() != null || maturity.isMonthly() ? byTerms(maturity) : byMonthInName(maturity);
    }

    /** Weekly options share a month with the standard one, so a month alone finds only an option on a future, which is named by it. */
    private String byMonthInName(Maturity maturity) {
        String matched = match(maturity, _ -> true);
        Instrument option = matched == null ? null : directory.find(matched);
        if (option == null || !isNamedByMonth(option)) {
            throw new InvalidInputException("the " + wanted
                    + " may be a weekly option: state its day of expiry, or if it is the standard one, give"
                    + " --monthly-options for a file, or monthly_options = true for a FIX session");
        }
        return option.instrument();
    }

    private boolean isNamedByMonth(Instrument option) {
        Instrument underlying = directory.find(Objects.requireNonNull(option.underlying()));
        return Symbols.isExchangeName(option.instrument()) || (underlying != null && underlying.kind() == Kind.FUTURE);
    }

    /** For the terms in an OSI symbol, and the option that answers to it. One with a name of another form has no root. */
    boolean fitsSymbol(Instrument option) {
        return wanted.strike() == option.strike()
                && wanted.kinds().contains(option.kind())
                && (!Symbols.isOsi(option.instrument()) || hasOwnRoot(option));
    }

    /** For a description that has every term. */
    @Nullable
    String definedOrNull() {
        return match(Objects.requireNonNull(wanted.maturity()), this::isAsItsRootImplies);
    }

    /** An option with a name of the firm's own is an OSI symbol's only if it has the terms that the symbol leaves unsaid. */
    private boolean isAsItsRootImplies(Instrument option) {
        if (Symbols.isOsi(option.instrument())) {
            return true;
        }
        Instrument underlying = directory.find(Objects.requireNonNull(option.underlying()));
        OsiSymbol symbol = new OsiSymbol(wanted.root(), "", 0);
        boolean isStandard = STANDARD_SIZES.contains(option.exactMultiplier()) && deliversItsMultiplier(option);
        return (underlying == null || underlying.kind() != Kind.FUTURE)
                && (isStandard || !hasPlainRoot())
                && (option.risk().settles() == null
                        || !symbol.impliesSettlementTime()
                        || symbol.settlesInTheMorning() == (option.risk().settles() == SettlementTime.AM));
    }

    private boolean hasPlainRoot() {
        return !Character.isDigit(wanted.root().charAt(wanted.root().length() - 1));
    }

    private String byTerms(Maturity maturity) {
        String usual = Symbols.osi(
                wanted.root(),
                maturity.optionExpiry(),
                wanted.kinds().iterator().next(),
                wanted.strike());
        Instrument byUsual = usual == null ? null : directory.find(usual);
        if (byUsual != null
                && hasRoot(byUsual)
                && agrees(byUsual)
                && (byUsual.expiry() == null || matures(byUsual, maturity))) {
            return byUsual.instrument();
        }
        String matched = match(maturity, _ -> true);
        if (matched != null) {
            return matched;
        }
        if (byUsual != null && isAdjusted(byUsual)) {
            throw new InvalidInputException(usual + " has been adjusted, and no standard " + wanted + " is defined");
        }
        if (byUsual != null) {
            throw wanted.contradicts(byUsual);
        }
        if (usual == null) {
            throw new InvalidInputException("the " + wanted + " is not defined, and its strike fits no OSI symbol");
        }
        return usual;
    }

    /** A holiday may move a month's standard option to the Thursday, so that day serves if the Friday has none. */
    private @Nullable String match(Maturity maturity, Predicate<Instrument> suits) {
        List<String> roots =
                List.of(wanted.root(), Symbols.withoutPunctuation(wanted.root()), directory.symbolOf(wanted.name()));
        List<Instrument> fitting = directory.options(wanted.strike(), roots).stream()
                .filter(it -> wanted.kinds().contains(it.kind()) && hasRoot(it) && matures(it, maturity))
                .filter(suits)
                .toList();
        boolean hasFriday =
                fitting.stream().anyMatch(it -> maturity.optionExpiry().equals(it.expiry()));
        return Matches.only(
                wanted,
                fitting.stream()
                        .filter(it -> !hasFriday
                                || !maturity.optionExpiry().minusDays(1).equals(it.expiry())));
    }

    /**
     * Another root on the same underlying, such as IBM1 or SPXW, is another contract. So is one that a split has left
     * with its plain root and another deliverable: the market lists new standard contracts under that root.
     */
    private boolean hasRoot(Instrument option) {
        return !(hasPlainRoot() && isAdjusted(option)) && hasOwnRoot(option);
    }

    /** Each word by which {@link #hasOwnRoot} may find the option. */
    static Stream<String> possibleRoots(Instrument option) {
        String name = option.instrument();
        String underlying = Objects.requireNonNull(option.underlying());
        Stream<String> beginnings = IntStream.range(0, name.length())
                .filter(end -> !Character.isLetterOrDigit(name.charAt(end)))
                .mapToObj(end -> name.substring(0, end));
        return Stream.of(
                        Stream.ofNullable(Symbols.rootOfOption(name)).map(Symbols::withoutPunctuation),
                        beginnings,
                        Stream.of(underlying),
                        Stream.ofNullable(Symbols.rootOfFuture(underlying)))
                .flatMap(roots -> roots);
    }

    private boolean hasOwnRoot(Instrument option) {
        String underlying = Objects.requireNonNull(option.underlying());
        String ownRoot = Symbols.rootOfOption(option.instrument());
        if ((ownRoot != null && Symbols.withoutPunctuation(wanted.root()).equals(Symbols.withoutPunctuation(ownRoot)))
                || (Matches.beginsWith(option.instrument(), wanted.root()) && mayBeRootOf(underlying))) {
            return true;
        }
        String futuresRoot = Symbols.rootOfFuture(underlying);
        return (isNameOf(underlying, wanted.name()) || wanted.root().equals(futuresRoot))
                && (ownRoot == null || futuresRoot != null || isNameOf(underlying, ownRoot));
    }

    /**
     * The first word of a name may be anything, as in C-KO-70. A stock's roots begin with one of its names, as IBM1 does. An index's or
     * a future's need not, and a future's may also be a stock's ticker.
     */
    private boolean mayBeRootOf(String symbol) {
        Instrument underlying = directory.find(symbol);
        Instrument named = directory.find(wanted.root());
        if (underlying == null || underlying.kind() == Kind.FUTURE) {
            return true;
        } else if (named != null) {
            return directory
                    .at(Long.MAX_VALUE)
                    .symbolOf(named.instrument())
                    .equals(directory.at(Long.MAX_VALUE).symbolOf(symbol));
        }
        return underlying.kind() != Kind.STOCK
                || Symbols.withoutPunctuation(wanted.root()).startsWith(Symbols.withoutPunctuation(symbol))
                || (isRootWithMarket(symbol) && underlying.currency().equals(Instrument.BASE_CURRENCY));
    }

    /** As in AAPL US or AAPL.OQ. One letter may be a class of shares, as in HEI.A. */
    private boolean isRootWithMarket(String stock) {
        return Matches.beginsWith(stock, wanted.root())
                && stock.chars()
                                .skip(wanted.root().length() + 1L)
                                .takeWhile(Character::isLetter)
                                .count()
                        > 1;
    }

    /** An option keeps its own name when its underlying's symbol changes. */
    private boolean isNameOf(String symbol, String name) {
        return symbol.equals(directory.symbolOf(name));
    }

    private static boolean isAdjusted(Instrument option) {
        return Symbols.isOsi(option.instrument()) && !deliversItsMultiplier(option);
    }

    private static boolean deliversItsMultiplier(Instrument option) {
        return option.deliverable() == null || option.deliverable().equals(option.exactMultiplier());
    }

    /** Whatever both the description and the definition state is the same. */
    private boolean agrees(Instrument option) {
        return wanted.kinds().contains(option.kind())
                && (wanted.strike() == 0 || wanted.strike() == option.strike())
                && (wanted.maturity() == null || agreesInTime(option, wanted.maturity()));
    }

    private boolean agreesInTime(Instrument option, Maturity maturity) {
        LocalDate expiry = option.expiry();
        if (maturity.date() != null) {
            return expiry == null || expiry.equals(maturity.date());
        }
        if (Symbols.isExchangeName(option.instrument())) {
            return Symbols.isOfMonth(option.instrument(), maturity.nearestMonth());
        }
        return expiry == null
                || YearMonth.from(expiry).equals(maturity.month())
                || Symbols.isOfMonth(option.instrument(), maturity.nearestMonth())
                || Symbols.isOfMonth(Objects.requireNonNull(option.underlying()), maturity.nearestMonth());
    }

    /**
     * A month alone means its standard option. One on a future may expire in the month before, and share its future
     * with weekly and serial ones, so only its own root and the month in its name can tell.
     */
    private boolean matures(Instrument option, Maturity maturity) {
        if (maturity.date() != null) {
            return maturity.date().equals(option.expiry());
        }
        if (isNamedByMonth(option)) {
            String ownRoot = Symbols.rootOfOption(option.instrument());
            return Symbols.isOfMonth(option.instrument(), maturity.nearestMonth())
                    && (ownRoot == null || ownRoot.equals(Symbols.rootOf(wanted.root())));
        }
        LocalDate friday = maturity.optionExpiry();
        return friday.equals(option.expiry())
                || (friday.minusDays(1).equals(option.expiry()) && standsForFriday(option, friday));
    }

    /**
     * Many roots have daily options, so one that expires on the Thursday is the standard one only before a holiday. A firm may also
     * give Friday's option its last trading day as its expiry, which its symbol or its morning settlement then shows.
     */
    private static boolean standsForFriday(Instrument option, LocalDate friday) {
        String root = Symbols.isOsi(option.instrument()) ? Symbols.rootOfOption(option.instrument()) : null;
        String ofFriday = root == null ? null : Symbols.osi(root, friday, option.kind(), option.strike());
        return FridayHolidays.include(friday, option.currency())
                || option.risk().settles() == SettlementTime.AM
                || (ofFriday != null
                        && ofFriday.replace(" ", "").equals(option.instrument().replace(" ", "")));
    }
}
