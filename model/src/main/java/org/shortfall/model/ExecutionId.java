package org.shortfall.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.Locale;
import java.util.UUID;

/** A text identity. An ExecID alone is not one: it repeats across days, and the two sides of a cross share it. */
public record ExecutionId(String source, LocalDate tradeDate, String execId, String account, Side side)
        implements ReportId, Comparable<ExecutionId> {
    /** A shard keeps this many trade dates, the newest that it has seen. */
    public static final int KEPT_TRADE_DATES = 7;

    /** How many sources may use one ExecID for one account, side and trade date. Each such trade is compared with all the others. */
    public static final int MOST_SOURCES = 32;

    /** The ExecID of a buy that a shard dates with its upgrade to version 3, if the account had reports of that date by then. */
    public static final String UPGRADE = "reports from before version 3";

    /** Ends the refusal of a trade whose date was dropped just after the trade was saved. Nothing is missing. */
    public static final String SAVED_BEFORE = "it was saved before that date was dropped";

    /** A Friday evening's trade can be dated Tuesday. Later dates would push the current ones out of the shards. */
    public static final int MOST_DAYS_AHEAD = 4;

    /** The trade dates that a shard keeps span two weekends and a holiday at most. */
    public static final int MOST_DAYS_BACK = KEPT_TRADE_DATES + 5;

    /** CME's longest strip. A summary's legs are looked for under as many identities. */
    public static final int MOST_LEGS = 40;

    private static final long LAST_DAY = LocalDate.of(2199, 12, 31).toEpochDay();

    private static final Comparator<ExecutionId> BY_FIELDS = Comparator.comparing(ExecutionId::execId)
            .thenComparing(ExecutionId::account)
            .thenComparing(ExecutionId::source)
            .thenComparing(ExecutionId::tradeDate)
            .thenComparing(ExecutionId::side);

    public ExecutionId {
        Limits.name("source", source);
        requireYear(tradeDate);
        Limits.name("exec_id", execId);
        Limits.name("account", account);
    }

    public static void requireYear(LocalDate tradeDate) {
        Limits.whole("the trade date's year", tradeDate.getYear(), 1970, 2199);
    }

    /** The identity of another report about the same trade. */
    public ExecutionId withExecId(String other) {
        return new ExecutionId(source, tradeDate, other, account, side);
    }

    public ExecutionId onSide(Side other) {
        return new ExecutionId(source, tradeDate, execId, account, other);
    }

    public ExecutionId onDay(long epochDay) {
        return new ExecutionId(source, LocalDate.ofEpochDay(epochDay), execId, account, side);
    }

    /** The ExecID of a leg of a spread's summary. Legs count from 1. */
    public static String ofLeg(String summary, int leg) {
        return summary + "/" + leg;
    }

    /** An identity for something that belongs to this report. A digest stands for an ExecID that leaves no room. */
    public ExecutionId derived(String prefix) {
        boolean fits = prefix.length() + execId.length() <= Limits.MAX_NAME_LENGTH;
        return withExecId(prefix + (fits ? execId : UUID.nameUUIDFromBytes(execId.getBytes(UTF_8))));
    }

    /** Returns a trade date that counts days since 1970, or refuses it. */
    public static long requireTradeDay(long day) {
        return Limits.whole("the trade date, in days since 1970,", day, 0, LAST_DAY);
    }

    public void requireNotFuture(long nowNs) {
        requireNotFuture(tradeDate, nowNs);
    }

    public static void requireNotFuture(LocalDate tradeDate, long nowNs) {
        LocalDate today = LocalDate.ofInstant(Times.toInstant(nowNs), ZoneOffset.UTC);
        if (tradeDate.isAfter(today.plusDays(MOST_DAYS_AHEAD))) {
            throw new InvalidInputException(
                    "trade date " + tradeDate + " is more than " + MOST_DAYS_AHEAD + " days ahead");
        }
    }

    void requireOther(String refExecId) {
        if (Limits.name("ref_exec_id", refExecId).equals(execId)) {
            throw new InvalidInputException("execution " + execId + " names itself as the one that it changes");
        }
    }

    @Override
    public String toString() {
        return "execution " + execId + " of source " + source + " ("
                + side.name().toLowerCase(Locale.ROOT) + ", " + tradeDate + ")";
    }

    @Override
    public int compareTo(ExecutionId other) {
        return BY_FIELDS.compare(this, other);
    }
}
