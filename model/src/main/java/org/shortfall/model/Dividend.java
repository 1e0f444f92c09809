package org.shortfall.model;

import java.time.Duration;

/**
 * A cash dividend or coupon. Whoever is long at the ex time, by their trades' own times, receives it, and whoever is
 * short pays it. Dividends have a numbering of their own. To add a type or a pay time later, send it again with that.
 *
 * @param amount for each unit, in the instrument's currency and its shares of the ex time, as {@link Decimals}. A
 *     negative one takes back a wrong dividend
 * @param exTimeNs trades dated at this time or later carry no dividend
 * @param special it is outside the issuer's usual policy, so a clearing house may adjust the options for it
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

    /**
     * A US dividend of a quarter of the price or more goes ex on the business day after it is paid (FINRA Rule 11140). This is a week,
     * and a day because a pay date has no time of day.
     */
    private static final long LONGEST_LEAD_NS = Duration.ofDays(8).toNanos();

    public Dividend {
        Limits.name("source", source);
        Limits.sequence(sequence);
        Limits.name("instrument", instrument);
        Limits.price("amount", amount);
        Limits.whole("ex_time", exTimeNs, 1, Long.MAX_VALUE - 1);
        if (special && regular) {
            throw new InvalidInputException("a dividend can't be both regular and special");
        }
        if (payTimeNs < 0
                || (payTimeNs != 0
                        && (exTimeNs - payTimeNs > LONGEST_LEAD_NS || payTimeNs - exTimeNs > LONGEST_WAIT_NS))) {
            throw new InvalidInputException(
                    "pay_date must be at most a week before the ex date and at most a year after it: give the day on which accounts are credited");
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

    public boolean isOfOtherTypeThan(Dividend other) {
        return (special && other.regular) || (regular && other.special);
    }

    /** Whether this cut-off lies between the pay time and a later ex time. */
    public boolean isCreditedBeforeExTime(long cutOffNs) {
        return payTimeNs != 0 && payTimeNs <= cutOffNs && cutOffNs < exTimeNs;
    }

    /** Programs before version 8 can't read such a dividend. */
    boolean paysOverADayEarly() {
        return payTimeNs != 0 && exTimeNs - payTimeNs > Times.NS_PER_DAY;
    }

    /** This dividend, with the type and the pay time that only a copy of it states. Special outweighs regular. */
    public Dividend completedBy(Dividend copy) {
        Dividend typed = special || copy.special ? asSpecial() : copy.regular ? asRegular() : this;
        long leadNs = copy.paysOverADayEarly() ? LONGEST_LEAD_NS : Times.NS_PER_DAY;
        return payTimeNs != 0 || copy.payTimeNs == 0
                ? typed
                : typed.payableAt(Math.clamp(copy.payTimeNs, exTimeNs - leadNs, exTimeNs + LONGEST_WAIT_NS));
    }

    public NumberedId id() {
        return new NumberedId(source, sequence);
    }
}
