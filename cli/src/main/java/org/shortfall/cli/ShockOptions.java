package org.shortfall.cli;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.shortfall.model.Decimals;
import org.shortfall.model.Limits;
import picocli.CommandLine.Option;

/** The prices that a what-if or a stress supposes. */
final class ShockOptions {
    @Option(
            names = "--move",
            paramLabel = "SHARE",
            description = "Move every stock, index and future, such as -0.1 or -10%%.")
    private String move = "0";

    @Option(names = "--price", paramLabel = "INSTRUMENT=PRICE", description = "Another mark.")
    private Map<String, String> prices = new HashMap<>();

    BigDecimal move() {
        BigDecimal share = share("--move", move);
        Limits.decimal("--move", Decimals.of("--move", share), -Decimals.ONE, Limits.MAX_RATE);
        return share;
    }

    static BigDecimal share(String option, String text) {
        return Decimals.parseNumber(option, text.replaceFirst("%$", "")).movePointLeft(text.endsWith("%") ? 2 : 0);
    }

    Map<String, BigDecimal> prices() {
        Map<String, BigDecimal> marks = new HashMap<>();
        prices.forEach((instrument, price) -> marks.put(instrument, Decimals.parseNumber("--price", price)));
        return marks;
    }
}
