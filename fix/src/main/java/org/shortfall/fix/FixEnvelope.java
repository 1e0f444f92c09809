package org.shortfall.fix;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.stream.Stream;
import org.shortfall.fix.reports.FixTimes;
import quickfix.FieldConvertError;
import quickfix.MessageUtils;
import quickfix.SessionID;
import quickfix.field.ExecRefID;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.TradeReportRefID;
import quickfix.field.TradeReportTransType;

/**
 * A message as the session sees it. The body is not parsed, so nothing in it can stop the session.
 *
 * @param number its MsgSeqNum, or 0 if it has none
 */
record FixEnvelope(String text, String type, int number) {
    private static final char SOH = '\001';
    private static final int CHECKSUM_DIGITS = 3;

    /** ExecutionReport, TradeCaptureReport, and either inside an XML message. */
    private static final Set<String> REPORTS = Set.of("8", "AE", "n");

    static FixEnvelope of(String text) {
        return new FixEnvelope(text, field(text, MsgType.FIELD), whole(field(text, MsgSeqNum.FIELD)));
    }

    /** Empty if the field is absent. */
    String field(int tag) {
        return field(text, tag);
    }

    /** 0 if the field is absent, or not a sequence number. */
    int number(int tag) {
        return whole(field(tag));
    }

    boolean flag(int tag) {
        return field(tag).equals("Y");
    }

    /** Its SendingTime, or 0 if that is absent or can't be read. */
    long sentNs() {
        try {
            return ChronoUnit.NANOS.between(Instant.EPOCH, FixTimes.time(field(SendingTime.FIELD)));
        } catch (FieldConvertError | DateTimeException | ArithmeticException e) {
            return 0;
        }
    }

    boolean isAdmin() {
        return MessageUtils.isAdminMessage(type);
    }

    boolean isReport() {
        return REPORTS.contains(type);
    }

    /** Whether it may be a bust or a correction. */
    boolean mayAmend() {
        return !field(ExecRefID.FIELD).isEmpty()
                || !field(TradeReportRefID.FIELD).isEmpty()
                || number(TradeReportTransType.FIELD) > 0;
    }

    /** The framer has seen to it that the text ends in a CheckSum field. */
    boolean isGarbled() {
        int end = text.length() - 1;
        return number == 0 || whole(text.substring(end - CHECKSUM_DIGITS, end), -1) != MessageUtils.checksum(text);
    }

    /** {@code session} is named from the cluster's end. */
    boolean belongsTo(SessionID session) {
        return text.startsWith(session.getBeginString(), "8=".length())
                && field(SenderCompID.FIELD).equals(session.getTargetCompID())
                && field(TargetCompID.FIELD).equals(session.getSenderCompID());
    }

    /** The same for a message and its resent copy, whose fields may be in another order. It is never 0. */
    long fingerprint() {
        long sum = 0;
        for (int start = 0, end; (end = text.indexOf(SOH, start)) >= 0; start = end + 1) {
            int tag = 0;
            for (int i = start; i < end && text.charAt(i) != '='; i++) {
                tag = tag * 10 + text.charAt(i) - '0';
            }
            if (!changesWhenResent(tag)) {
                long hash = 0;
                for (int i = start; i < end; i++) {
                    hash = (hash + text.charAt(i)) * 0x9E3779B97F4A7C15L;
                    hash ^= hash >>> 32;
                }
                sum += hash;
            }
        }
        return sum == 0 ? 1 : sum;
    }

    /** The same even if the counterparty builds its copy anew: Account, ExecID, LastPx, LastQty, TradeDate, XmlData and TradeReportID. It is never 0. */
    int tradeHash() {
        return Stream.of(1, 17, 31, 32, 75, 213, 571).map(this::field).toList().hashCode() | 1;
    }

    /** Saved bookmarks hold fingerprints, so a tag that stays the same in a resend must not be added here. */
    private static boolean changesWhenResent(int tag) {
        return switch (tag) {
            // BodyLength, CheckSum, PossDupFlag, SendingTime, PossResend, OrigSendingTime and LastMsgSeqNumProcessed.
            case 9, 10, 43, 52, 97, 122, 369 -> true;
            // What a hub adds at each sending: a signature, OnBehalfOfSendingTime and the hops.
            case 89, 93, 370, 627, 628, 629, 630 -> true;
            default -> false;
        };
    }

    private static String field(String text, int tag) {
        return requireNonNullElse(MessageUtils.getStringField(text, tag), "");
    }

    private static int whole(String digits) {
        return whole(digits, 0);
    }

    private static int whole(String digits, int otherwise) {
        try {
            int value = Integer.parseInt(digits);
            return value >= 0 && value < Integer.MAX_VALUE ? value : otherwise;
        } catch (NumberFormatException e) {
            return otherwise;
        }
    }
}
