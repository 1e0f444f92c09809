package org.shortfall.cli.csv;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Alias;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.Tick;
import org.shortfall.model.Trade;
import org.shortfall.model.Validator;
import org.shortfall.model.naming.Denomination;
import org.shortfall.model.naming.OsiSymbol;

/** Holds a file's rows to the {@link Validator}, with the instruments that the cluster and the file itself define. */
final class References {
    private static final Pattern ASSET_CLASS = Pattern.compile(
            "(?i)(us |listed |cash )?(equit(y|ies)|stocks?|stk|etfs?|funds?|bonds?|fixed income)|(common|ordinary|preferred)( stock| shares)?|class [a-c]");

    private final Map<String, Instrument> instruments = new HashMap<>();
    /** Looking a name up in the map misses the processor's cache four times, which a count of rows is not worth. */
    private final LongHashSet nameHashes = new LongHashSet();

    private final Map<String, Instrument> inCluster;
    private final Set<String> futures = new HashSet<>();
    private final Set<String> indexes = new HashSet<>();
    private final Set<String> underlyings = new HashSet<>();
    private final Map<String, Set<String>> stocksByClass = new HashMap<>();

    References(Collection<Instrument> defined) {
        defined.forEach(this::define);
        inCluster = new HashMap<>(instruments);
    }

    /** A row that is wrong is left out, for {@link #check} to refuse. */
    void define(InstrumentChange change) {
        try {
            Instrument terms = termsAfter(change);
            define(terms);
            // Only the file's rows count, as the cluster lists a stock under each of its names.
            String riskClass = change.risk().riskClass();
            if (terms.kind() == Kind.STOCK && riskClass != null) {
                stocksByClass.computeIfAbsent(riskClass, _ -> new HashSet<>()).add(change.instrument());
            }
        } catch (InvalidInputException _) {
            // Rows are checked once all are defined, as one may name another further down.
        }
    }

    private Instrument termsAfter(InstrumentChange change) {
        return change.applyTo(instruments.get(change.instrument()), instruments::get);
    }

    private void define(Instrument instrument) {
        if ((instrument.kind().isOption() || instrument.kind() == Kind.FUTURE) && instrument.underlying() != null) {
            underlyings.add(instrument.underlying());
        }
        if (instrument.kind() == Kind.FUTURE) {
            futures.add(instrument.instrument());
        }
        if (instrument.kind() == Kind.INDEX) {
            indexes.add(instrument.instrument());
        } else {
            indexes.remove(instrument.instrument());
        }

        nameHashes.add(RowKey.wideHash(instrument.instrument()));
        instruments.merge(instrument.instrument(), instrument, (old, given) -> changesFx(old, given) ? old : given);
    }

    /** An option on a stock that is marked in pence may itself be in pence or in pounds, as its multiplier has it. */
    void requireNoOptionOnPence(InstrumentChange change) {
        Instrument terms = termsAfter(change);
        Instrument under = terms.kind().isOption() ? instruments.get(terms.underlying()) : null;
        if (under != null && Denomination.of(under).inHundredths()) {
            throw new InvalidInputException(
                    "%s is marked in %s, so give its option's price and strike with no currency, in the units of its multiplier"
                            .formatted(under.instrument(), Denomination.of(under)));
        }
    }

    /** Refuses a row that could never be right. A fact about an unknown instrument is not one: it only waits. */
    void check(Input input) {
        switch (input) {
            case InstrumentChange change -> checkTerms(change, termsAfter(change));
            case Scenarios scenarios -> {
                Validator.scenarios(
                        scenarios.instrument(), require(scenarios.instrument()).kind());
                Validator.statesItsPrice(scenarios);
            }
            case CashMovement cash -> checkCurrency(cash.currency());
            case Split split -> {
                if (require(split.instrument()).kind() != Kind.STOCK) {
                    throw new InvalidInputException(Validator.notAStock(split.instrument()));
                }
            }
            case Dividend dividend -> checkDividend(dividend);
            case OptionAdjustment row
            when instruments.containsKey(row.instrument())
                    && require(row.instrument()).kind() == Kind.BOND -> Validator.factor(row);
            // A repeat may name a symbol that the option has lost, so only the shard can say that it is undefined.
            case OptionAdjustment row
            when instruments.containsKey(row.instrument()) -> {
                Kind kind = require(row.instrument()).kind();
                Validator.adjustment(row, kind, kind == Kind.FUTURE);
            }
            case Alias alias -> require(alias.instrument());
            case Delivery delivery -> {
                Instrument option = instruments.get(delivery.option());
                if (option != null) {
                    Validator.delivery(delivery.option(), option.kind());
                }
            }
            case Expiry expiry -> checkExpiry(require(expiry.instrument()), expiry.price());
            case PriceOverride override -> checkPrice(require(override.instrument()), override.price());
            case PriceRelease release -> require(release.instrument());
            case Tick tick -> checkPrice(require(tick.instrument()), tick.price());
            case Trade fill -> {
                checkNoIndex(fill.instrument());
                Instrument instrument = instruments.get(fill.instrument());
                if (instrument != null) {
                    checkPrice(instrument, fill.price());
                }
            }
            case OpeningPosition position -> {
                checkNoIndex(position.instrument());
                if (position.price() == null
                        && futures.contains(position.instrument())
                        && position.exactQuantity().signum() != 0) {
                    throw new InvalidInputException(OpeningPosition.needsPrice(position.instrument()));
                } else if (position.price() != null && isOption(position.instrument())) {
                    throw new InvalidInputException(OpeningPosition.needsNoPrice(position.instrument()));
                }
            }
            default -> {}
        }
    }

    /** Whether the row will wait in suspense for an instrument or a currency. */
    boolean waits(Input input) {
        return switch (input) {
            case Trade fill -> !nameHashes.contains(RowKey.wideHash(fill.instrument()));
            case OpeningPosition position -> !nameHashes.contains(RowKey.wideHash(position.instrument()));
            case Delivery delivery -> !nameHashes.contains(RowKey.wideHash(delivery.option()));
            case CashMovement cash -> !isCurrency(cash.currency());
            default -> false;
        };
    }

    /** Whether the row's contract would be flagged throughout its last day. Only a US option has a default time of expiry. */
    boolean lacksTimeOfExpiry(InstrumentChange change) {
        Instrument terms = termsAfter(change);
        if (terms.expiry() == null || terms.risk().expiresAtNs() != null) {
            return false;
        } else if (!terms.kind().isOption()) {
            return terms.kind() == Kind.FUTURE;
        }
        Instrument underlying = instruments.get(terms.underlying());
        boolean isOnAStock = underlying != null && underlying.kind() == Kind.STOCK;
        return !terms.currency().equals(Instrument.BASE_CURRENCY)
                || !(isOnAStock || OsiSymbol.parse(terms.instrument()) != null);
    }

    private static boolean changesFx(Instrument old, Instrument given) {
        return (old.kind() == Kind.FX) != (given.kind() == Kind.FX);
    }

    private void checkTerms(InstrumentChange change, Instrument instrument) {
        Validator.terms(
                instrument,
                instruments.getOrDefault(instrument.instrument(), instrument).kind());
        checkClass(change.risk().riskClass());
        Validator.settlementTime(
                instrument, inCluster.get(instrument.instrument()), instruments.get(instrument.underlying()));
        // By another interface these would wait in suspense, but a file has no later row to wait for.
        if (instrument.kind().isOption()
                && change.underlying() != null
                && require(change.underlying()).kind().isOption()) {
            throw new InvalidInputException(Validator.optionAsUnderlying(change.underlying()));
        }
        if (change.currency() != null && !isCurrency(change.currency())) {
            checkCurrency(change.currency());
            throw new InvalidInputException(
                    "currency '" + instrument.currency() + "' is not defined as an instrument of kind fx");
        }
    }

    /** A broker's file often has its asset classes under this heading, which would let every stock hedge every other. */
    private void checkClass(@Nullable String name) {
        if (name != null
                && (stocksByClass.getOrDefault(name, Set.of()).size() > 1
                        || ASSET_CLASS.matcher(name).matches())
                && !instruments.containsKey(name)) {
            throw new InvalidInputException(
                    "the class '" + name
                            + "' names no instrument and looks like an asset class, but a class here is what nets in full, such as an index and its funds: use --ignore-column class");
        }
    }

    private void checkDividend(Dividend dividend) {
        String name = dividend.instrument();
        Validator.dividend(name, require(name).kind());
        if (!dividend.statesType() && dividend.amount() > 0 && underlyings.contains(name)) {
            throw new InvalidInputException(
                    name
                            + " has options or futures, which a special dividend adjusts: add the column type, or give --set type=regular");
        }
    }

    private void checkNoIndex(String name) {
        if (indexes.contains(name)) {
            throw new InvalidInputException(Validator.anIndex(name));
        }
    }

    private void checkCurrency(String name) {
        if (instruments.containsKey(name) && !isCurrency(name)) {
            throw new InvalidInputException(Validator.notACurrency(name));
        }
    }

    private boolean isOption(String name) {
        Instrument instrument = instruments.get(name);
        return instrument != null && instrument.kind().isOption();
    }

    private boolean isCurrency(String name) {
        Instrument instrument = instruments.get(name);
        return name.equals(Instrument.BASE_CURRENCY) || (instrument != null && instrument.kind() == Kind.FX);
    }

    private Instrument require(String name) {
        Instrument instrument = instruments.get(name);
        if (instrument == null) {
            throw new InvalidInputException(Validator.undefined(name));
        }
        return instrument;
    }

    private static void checkExpiry(Instrument instrument, long price) {
        Validator.settlement(instrument.instrument(), instrument.kind());
        checkPrice(instrument, price);
    }

    private static void checkPrice(Instrument instrument, long price) {
        if (!instrument.kind().admitsPrice(price)) {
            throw new InvalidInputException(Validator.negativePrice(instrument.instrument()));
        }
    }
}
