package org.shortfall.fix;

import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.Text;

/**
 * Reads a Logout by which the counterparty refuses the cluster's sequence number, as it does when the node's file was
 * lost or another node had the session. The cluster sends nothing that must arrive, so it takes any number it is told.
 */
final class NumberComplaint {
    private static final Pattern ABOUT_NUMBERS = Pattern.compile("(?i)seq\\w*[ _-]?n(?:um|o)");
    private static final Pattern EXPECTED = Pattern.compile(
            "(?i)(?:expect(?:ing|ed)|must (?:be|have)(?! (?:greater|higher|less|lower)))\\D{0,30}([1-9]\\d{0,8})");
    private static final Pattern TOO_LOW = Pattern.compile("(?i)too low|lower than|less than");

    /** More than a week of heartbeats. A number that is too high costs only a GapFill. */
    private static final int LEAP = 1_000_000;

    private NumberComplaint() {}

    /** The number to send next, if the Logout is such a complaint. */
    static OptionalInt remedy(FixEnvelope logout, int nextOut) {
        String text = logout.field(Text.FIELD);
        if (!ABOUT_NUMBERS.matcher(text).find()) {
            return OptionalInt.empty();
        }
        Matcher expected = EXPECTED.matcher(text);
        int stated = expected.find() ? Integer.parseInt(expected.group(1)) : logout.number(NextExpectedMsgSeqNum.FIELD);
        if (stated > 0) {
            return OptionalInt.of(stated);
        }
        return TOO_LOW.matcher(text).find() && nextOut < Integer.MAX_VALUE / 2
                ? OptionalInt.of(nextOut + LEAP)
                : OptionalInt.empty();
    }
}
