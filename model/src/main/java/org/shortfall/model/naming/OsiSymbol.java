package org.shortfall.model.naming;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;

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

    public OsiSymbol withStrike(long newStrike) {
        return new OsiSymbol(root, series, newStrike % STRIKE_STEP == 0 ? newStrike : inCents(newStrike));
    }

    /** It keeps its own padding. */
    public OsiSymbol withRootOf(OsiSymbol other) {
        String bare = other.root.strip();
        String padding = root.endsWith(" ") ? " ".repeat(Math.max(0, PADDED_ROOT - bare.length())) : "";
        return new OsiSymbol(bare + padding, series, strike);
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
