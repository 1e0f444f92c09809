package org.shortfall.model;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.Locale;

/** A text identity. An ExecID alone is not one: it repeats across days, and the two sides of a cross share it. */
public record ExecutionId(String source, LocalDate tradeDate, String execId, String account, Side side)
        implements ReportId, Comparable<ExecutionId> {
    /** A shard keeps this many trade dates, the newest that it has seen. */
    public static final int KEPT_TRADE_DATES = 7;

    /** The ExecID of a buy that a shard dates with its upgrade to version 3, if the account had reports of that date by then. */
    public static final String UPGRADE = "reports from before version 3";

    /** A Friday evening's trade can be dated Tuesday. Later dates would push the current ones out of the shards. */
    public static final int MOST_DAYS_AHEAD = 4;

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
        return "execution %s of source %s (%s, %s)"
                .formatted(execId, source, side.name().toLowerCase(Locale.ROOT), tradeDate);
    }

    @Override
    public int compareTo(ExecutionId other) {
        return BY_FIELDS.compare(this, other);
    }
}
