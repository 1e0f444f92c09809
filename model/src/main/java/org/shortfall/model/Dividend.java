package org.shortfall.model;

import java.time.Duration;

/**
 * A cash dividend or coupon. Whoever is long at the ex time, by their trades' own times, receives it, and whoever is
 * short pays it. Dividends have a numbering of their own. To add a type or a pay time later, send it again with that.
 *
 * @param amount for each unit, in the instrument's currency and its shares of the ex time, as {@link Decimals}. A
 *     negative one takes back a wrong dividend
 * @param exTimeNs trades dated at this time or later carry no dividend
 * @param special it is outside the issuer's usual policy, so a clearing house adjusts the options for it, however small
 * @param regular it is known not to be special. One that is neither flags the options on its stock
 * @param payTimeNs a statement with this cut-off or a later one includes the cash, and an earlier one does not. Zero if
 *     it is not known, which holds back its holders' statements
 */
public record Dividend(
        String source,
        long sequence,
        String instrument,
        long amount,
        long exTimeNs,
        @Added boolean special,
        @Added(since = Version.V6, dispensable = true) boolean regular,
        @Added(since = Version.V6) long payTimeNs)
        implements Input.ForEveryShard {
    private static final long LONGEST_WAIT_NS = Duration.ofDays(366).toNanos();

    public Dividend {
        Limits.name("source", source);
        Limits.sequence(sequence);
        Limits.name("instrument", instrument);
        Limits.price("amount", amount);
        Limits.whole("ex_time", exTimeNs, 1, Long.MAX_VALUE - 1);
        if (special && regular) {
            throw new InvalidInputException("a dividend can't be both regular and special");
        }
        // A pay date has no time of day, so one on the ex date may seem to be some hours early.
        if (payTimeNs < 0
                || (payTimeNs != 0
                        && (exTimeNs - payTimeNs > Times.NS_PER_DAY || payTimeNs - exTimeNs > LONGEST_WAIT_NS))) {
            throw new InvalidInputException(
                    "pay_date must be on the ex date or within a year after it: give the day on which accounts are credited");
        }
    }

    /** One with no pay time, and with no type unless it is special. */
    public Dividend(String source, long sequence, String instrument, long amount, long exTimeNs, boolean special) {
        this(source, sequence, instrument, amount, exTimeNs, special, false, 0);
    }

    /** One with no type and no pay time. */
    public Dividend(String source, long sequence, String instrument, long amount, long exTimeNs) {
        this(source, sequence, instrument, amount, exTimeNs, false);
    }

    public Dividend asSpecial() {
        return new Dividend(source, sequence, instrument, amount, exTimeNs, true, false, payTimeNs);
    }

    public Dividend asRegular() {
        return new Dividend(source, sequence, instrument, amount, exTimeNs, false, true, payTimeNs);
    }

    public Dividend payableAt(long timeNs) {
        return new Dividend(source, sequence, instrument, amount, exTimeNs, special, regular, timeNs);
    }

    public boolean statesType() {
        return special || regular;
    }

    /** This dividend, with the type and the pay time that only a copy of it states. Special outweighs regular. */
    public Dividend completedBy(Dividend copy) {
        Dividend typed = special || copy.special ? asSpecial() : copy.regular ? asRegular() : this;
        return payTimeNs != 0 || copy.payTimeNs == 0
                ? typed
                : typed.payableAt(Math.clamp(copy.payTimeNs, exTimeNs - Times.NS_PER_DAY, exTimeNs + LONGEST_WAIT_NS));
    }

    public NumberedId id() {
        return new NumberedId(source, sequence);
    }
}
