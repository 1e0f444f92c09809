package org.shortfall.ledger.backoffice.statements;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.effects.ClosedPasts;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.TradeDays;
import org.shortfall.protocol.ByteReader;

/** How far each account's past has been closed by its opening and its statements. */
public final class CutOffs implements Section {
    /** How far a sender's clock may be from the shard's. */
    public static final long CLOCK_SKEW_NS = 2_000_000_000L;

    private final ByAccount<Closed> accounts = new ByAccount<>(Closed::write, this::restored);
    private long latestNs = Long.MIN_VALUE;
    private long latestDay = TradeDays.NONE;

    /** A copy of {@code accounts} that other threads may read, until the next change. */
    private @Nullable ClosedPasts frozen;

    public Closed of(int account) {
        return Objects.requireNonNullElse(accounts.get(account), Closed.NEVER);
    }

    void set(int account, Closed closed) {
        accounts.put(account, closed);
        frozen = null;
        noteLatest(closed);
    }

    private void noteLatest(Closed closed) {
        latestNs = Math.max(latestNs, closed.tradesNs());
        latestDay = Math.max(
                latestDay, Math.max(TradeDays.endingAt(closed.tradesNs()), TradeDays.endingAt(closed.cashNs())));
    }

    /** No cut-off that stands for a date has a later one. */
    public long latestDay() {
        return latestDay;
    }

    /** The latest cut-off of any account. */
    public long latestNs() {
        return latestNs;
    }

    public boolean coversAny(long timeNs) {
        return timeNs <= latestNs;
    }

    /** Each account's cut-offs as they are now, for any thread. Nothing is copied if none reaches this time. */
    public ClosedPasts reaching(long timeNs) {
        if (!coversAny(timeNs)) {
            return ClosedPasts.NONE;
        } else if (frozen == null) {
            frozen = new ClosedPasts(accounts.toList());
        }
        return frozen;
    }

    /** Whether a statement has accounted for a trade of this time. A live fill stops at the first comparison. */
    public boolean coversTrade(int account, long timeNs) {
        return coversAny(timeNs) && of(account).coversTrade(timeNs);
    }

    public boolean coversCash(int account, long timeNs) {
        return of(account).coversCash(timeNs);
    }

    /** The time of something that happens now and has none of its own. It is never put into a closed past. */
    long present(long shardNs) {
        return Math.max(shardNs, latestNs + 1);
    }

    /** An opening position changes the past too, and any breaks found before it are void. */
    public void pastChanged(int account, long position) {
        Closed closed = accounts.get(account);
        if (closed != null) {
            set(account, new Closed(closed.tradesNs(), closed.cashNs(), position, 0, 0, closed.halfAdjusted()));
        }
    }

    public ByAccount<Closed> copy() {
        return accounts.copy();
    }

    private Closed restored(ByteReader in) {
        Closed closed = Closed.read(in);
        noteLatest(closed);
        return closed;
    }

    @Override
    public Items freeze() {
        return accounts.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        accounts.restore(item);
    }
}
