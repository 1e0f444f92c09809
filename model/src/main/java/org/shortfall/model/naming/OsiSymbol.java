package org.shortfall.model.naming;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;

/**
 * An option's name of the form {@code IBM   270319C00150000}, which has to change with its strike or its root.
 *
 * @param root with any padding
 * @param series the date and the right
 */
public record OsiSymbol(String root, String series, long strike) {
    private static final long CENT = Decimals.ONE / 100;
    static final long STRIKE_STEP = Decimals.ONE / 1000;
    private static final int PADDED_ROOT = 6;
    private static final int SERIES_LENGTH = 7;
    static final int STRIKE_DIGITS = 8;

    /** Null if the name is not one. */
    public static @Nullable OsiSymbol parse(String name) {
        Description terms = Symbols.termsOfOsi(name);
        if (terms == null) {
            return null;
        }
        int strikeAt = name.length() - STRIKE_DIGITS;
        int seriesAt = strikeAt - SERIES_LENGTH;
        return new OsiSymbol(name.substring(0, seriesAt), name.substring(seriesAt, strikeAt), terms.strike());
    }

    /** A clearing house rounds an adjusted strike to the cent. */
    public static long inCents(long strike) {
        return Math.max(CENT, (strike + CENT / 2) / CENT * CENT);
    }

    /** These roots settle on the opening prices, and share their dates with another root that lasts to the close. */
    public boolean settlesInTheMorning() {
        return List.of("SPX", "NDX", "RUT").contains(root.strip());
    }

    /** Whether the root says at which end of the day its index options settle. */
    public boolean impliesSettlementTime() {
        return settlesInTheMorning()
                || List.of("SPXW", "NDXP", "RUTW", "XSP", "OEX", "XEO").contains(root.strip());
    }

    public OsiSymbol withStrike(long newStrike) {
        return new OsiSymbol(root, series, newStrike % STRIKE_STEP == 0 ? newStrike : inCents(newStrike));
    }

    /** It keeps its own padding. */
    public OsiSymbol withRootOf(OsiSymbol other) {
        String bare = other.root.strip();
        String padding = root.endsWith(" ") ? " ".repeat(Math.max(0, PADDED_ROOT - bare.length())) : "";
        return new OsiSymbol(bare + padding, series, strike);
    }

    public LocalDate expiry() {
        return LocalDate.parse("20" + series.substring(0, SERIES_LENGTH - 1), DateTimeFormatter.BASIC_ISO_DATE);
    }

    /** False for terms with another right or strike, or with an expiry that is more than so many days from the symbol's. */
    public boolean agreesWith(Instrument terms, int daysMoved) {
        LocalDate stated = terms.expiry();
        // Symbols used to give the Saturday after the last day of trading.
        int allowed = Math.max(daysMoved, expiry().getDayOfWeek() == DayOfWeek.SATURDAY ? 1 : 0);
        return terms.kind().isOption()
                && suits(terms)
                && (stated == null || Math.abs(ChronoUnit.DAYS.between(stated, expiry())) <= allowed);
    }

    public void requireAgreement(Instrument terms, int daysMoved) {
        LocalDate stated = terms.expiry();
        if (!agreesWith(terms, daysMoved)) {
            throw new InvalidInputException("%s is the symbol of a %s of %s at %s, but the terms are those of a %s%s%s"
                    .formatted(
                            this,
                            series.endsWith("C") ? "call" : "put",
                            expiry(),
                            Decimals.format(strike),
                            terms.kind().name().toLowerCase(Locale.ROOT),
                            stated == null ? "" : " of " + stated,
                            terms.strike() == 0 ? "" : " at " + Decimals.format(terms.strike())));
        }
    }

    /** Whether it gives this option's strike and right. */
    public boolean suits(Instrument option) {
        return equals(withStrike(option.strike()))
                && series.endsWith(option.kind().name().substring(0, 1));
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%s%s%08d", root, series, strike / STRIKE_STEP);
    }
}
