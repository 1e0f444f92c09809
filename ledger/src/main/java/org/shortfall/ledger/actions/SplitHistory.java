package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Dividend;
import org.shortfall.model.Instrument;
import org.shortfall.model.Limits;
import org.shortfall.model.Multiplier;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/**
 * An instrument's splits, oldest first. They cut time into eras: era 0 ends with the first split, and the last era is
 * the present one. Each era has a quote.
 */
public record SplitHistory(List<Conversion> conversions, List<Quote> quotes) {

    public static SplitHistory starting(Quote mark) {
        return new SplitHistory(List.of(), List.of(mark));
    }

    public int presentEra() {
        return conversions.size();
    }

    public int eraAt(long timeNs) {
        return firstEra(conversion -> timeNs < conversion.effectiveNs());
    }

    public int eraAtPosition(long position) {
        return firstEra(conversion -> position < conversion.position());
    }

    private int firstEra(Predicate<Conversion> endsIt) {
        int era = 0;
        while (era < presentEra() && !endsIt.test(conversions.get(era))) {
            era++;
        }
        return era;
    }

    public SplitHistory with(Conversion next) {
        List<Quote> after = new ArrayList<>(quotes);
        Quote latest = quotes.getLast();
        if (latest.timeNs() < next.effectiveNs()) {
            after.add(Quote.CARRIED);
        } else {
            after.add(latest);
            long price = next.ratio().priceBefore(latest.price());
            after.set(presentEra(), Quote.estimated(price));
            for (int era = presentEra() - 1; era >= 0 && quotes.get(era).origin() == Quote.Origin.ESTIMATED; era--) {
                price = conversions.get(era).ratio().priceBefore(price);
                after.set(era, Quote.estimated(price));
            }
        }
        List<Conversion> all = new ArrayList<>(conversions);
        all.add(next);
        return new SplitHistory(all, after);
    }

    /** Whether the present shares have had no price of their own yet. */
    public boolean isCarried() {
        return quotes.getLast().origin() == Quote.Origin.CARRIED;
    }

    /** Whether this would be their first, and is nearer to the old shares' price than to that price converted. */
    public boolean suggestsOldShares(long price) {
        return isCarried() && isNearerOldShares(price);
    }

    public boolean isNearerOldShares(long price) {
        long old = price(presentEra() - 1);
        return Math.abs(price - old)
                < Math.abs(price - conversions.getLast().ratio().price(old));
    }

    public boolean isLatestOfItsEra(Quote tick) {
        return tick.supersedes(quotes.get(eraAt(tick.timeNs())));
    }

    public SplitHistory withTick(Quote tick) {
        List<Quote> after = new ArrayList<>(quotes);
        after.set(eraAt(tick.timeNs()), tick);
        return new SplitHistory(conversions, after);
    }

    /** As for {@code Epoch.undateAfterNs}. */
    public SplitHistory undatedAfter(long limitNs) {
        return new SplitHistory(
                conversions,
                quotes.stream()
                        .map(quote -> quote.timeNs() > limitNs ? Quote.seen(quote.price(), 0) : quote)
                        .toList());
    }

    /** The last price of an era, in its own shares. */
    public long price(int era) {
        return prices()[era];
    }

    private long[] prices() {
        long[] prices = new long[quotes.size()];
        for (int era = 0; era < prices.length; era++) {
            Quote quote = quotes.get(era);
            prices[era] = quote.origin() == Quote.Origin.CARRIED
                    ? conversions.get(era - 1).ratio().price(prices[era - 1])
                    : quote.price();
        }
        return prices;
    }

    public long inPresentShares(long price, long timeNs) {
        long converted = price;
        for (Conversion conversion : since(eraAt(timeNs))) {
            converted = conversion.ratio().price(converted);
        }
        return converted;
    }

    /** What a quantity in the shares of an earlier time had become by this one. */
    public BigDecimal quantityAt(long timeNs, BigDecimal quantity, long earlierNs) {
        BigDecimal converted = quantity;
        for (Conversion conversion : conversions.subList(eraAt(earlierNs), eraAt(timeNs))) {
            converted = conversion.quantity(converted);
        }
        return converted;
    }

    /** What each split owes, given the mark in force. */
    public List<Payout> payouts(long mark) {
        Payout[] payouts = new Payout[presentEra()];
        long[] prices = prices();
        boolean carried = true;
        long next = mark;
        for (int era = presentEra() - 1; era >= 0; era--) {
            Conversion conversion = conversions.get(era);
            long price = Objects.requireNonNullElse(conversion.override(), prices[era]);
            carried &= conversion.ratio().price(price) == next;
            payouts[era] =
                    new Payout(conversion, price, carried && !conversion.ratio().convertsExactly(price));
            next = price;
        }
        return Arrays.asList(payouts);
    }

    /**
     * Terms need not have a date, so a file from before a split is known by its figures: a price, strike, multiplier, deliverable
     * or liquid quantity that a split has replaced.
     */
    public Instrument inPresentShares(Instrument given, Instrument present, Version version) {
        Instrument sized =
                given.strike() == present.strike() && given.exactMultiplier().equals(present.exactMultiplier())
                        ? given
                        : restated(given, conversion -> conversion.before().strike() == given.strike());
        Instrument liquid = given.liquidQuantity() == present.liquidQuantity()
                ? given
                : restated(given, conversion -> conversion.before().liquidQuantity() == given.liquidQuantity());
        return given.resized(
                version.has(RuleChange.VALUES_KEEP_THEIR_TIMES) && !isReplacedPrice(given, present)
                        ? given.price()
                        : present.price(),
                version.has(RuleChange.RELOAD_KEEPS_MULTIPLIER)
                        ? inPresentShares(given.exactMultiplier(), present)
                        : sized.exactMultiplier(),
                sized.strike(),
                liquid.liquidQuantity(),
                deliverable(given, present));
    }

    /** Once the new shares have had a price of their own, they may truly come to the old shares' last. */
    private boolean isReplacedPrice(Instrument given, Instrument present) {
        return restated(given, conversion -> conversion.before().price() == given.price())
                        .price()
                == present.price();
    }

    /** Each split since an override pays its fractions at that price, less the dividends until the split. */
    SplitHistory withOverrideLowered(PriceOverride override, List<Dividend> since) {
        List<Conversion> all = new ArrayList<>(conversions);
        long price = override.price();
        for (int era = eraAt(override.timeNs()); era < presentEra(); era++) {
            price = Math.clamp(price - paidIn(era, since), 0, Limits.MAX_PRICE);
            Conversion split = all.get(era);
            all.set(era, split.override() == null ? split : split.atOverride(price));
            price = split.ratio().price(price);
        }
        return new SplitHistory(all, quotes);
    }

    private long paidIn(int era, List<Dividend> dividends) {
        return dividends.stream()
                .filter(each -> eraAt(each.exTimeNs()) == era)
                .mapToLong(Dividend::amount)
                .sum();
    }

    /** The present shares have a new opening price, which any tick replaces. */
    public SplitHistory withOpeningPrice(Quote price) {
        List<Quote> after = new ArrayList<>(quotes);
        after.set(presentEra(), price);
        return new SplitHistory(conversions, after);
    }

    /** A tick of this time replaces the opening prices of later shares too, as they would have been no marks if it had come first. */
    public SplitHistory withoutOpeningPricesAfter(long timeNs) {
        if (eraAt(timeNs) == presentEra()) {
            return this;
        }
        List<Quote> after = new ArrayList<>(quotes);
        after.subList(eraAt(timeNs) + 1, after.size())
                .replaceAll(quote -> quote.isOpeningPrice() ? Quote.CARRIED : quote);
        return new SplitHistory(conversions, after);
    }

    /** A multiplier that an adjustment, or a split under version 1, has replaced stands for the present one. */
    public Multiplier inPresentShares(Multiplier given, Instrument present) {
        boolean replaced = conversions.stream()
                .anyMatch(conversion -> conversion.before().exactMultiplier().equals(given)
                        && !conversion.multiplierAfter().equals(given));
        return replaced ? present.exactMultiplier() : given;
    }

    private @Nullable Multiplier deliverable(Instrument given, Instrument present) {
        boolean replaced = conversions.stream()
                .filter(conversion -> conversion.delivery() != null || conversion.stated() != null)
                .anyMatch(conversion -> given.deliverable() == null
                        || given.deliverable().equals(Conversion.delivers(conversion.before())));
        return replaced ? present.deliverable() : given.deliverable();
    }

    private Instrument restated(Instrument given, Predicate<Conversion> replacedIt) {
        Instrument terms = given;
        for (Conversion conversion : since(firstEra(replacedIt))) {
            terms = conversion.terms(terms);
        }
        return terms;
    }

    /** The same for a vector that a split has replaced. */
    public List<Long> inPresentShares(List<Long> given) {
        List<Long> gains = given;
        for (Conversion conversion : since(firstEra(each -> each.scenarios().equals(given)))) {
            gains = conversion.ratio().scenarios(gains);
        }
        return gains;
    }

    public List<Conversion> since(int era) {
        return conversions.subList(era, presentEra());
    }
}
