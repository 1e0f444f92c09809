package org.shortfall.cli;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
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
    private List<String> prices = new ArrayList<>();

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
        for (String text : prices) {
            int equals = text.lastIndexOf('=');
            if (equals < 1) {
                throw new InvalidInputException("--price '" + text + "' should look like ACME=45.50");
            }
            String instrument = text.substring(0, equals);
            if (marks.put(instrument, Decimals.parseNumber("--price", text.substring(equals + 1))) != null) {
                throw new InvalidInputException(instrument + " is given two prices");
            }
        }
        return marks;
    }
}
