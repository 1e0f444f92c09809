package org.shortfall.replica;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.Ledger;
import org.shortfall.model.Answer;
import org.shortfall.model.Grant;
import org.shortfall.model.Holder;
import org.shortfall.model.Role;
import org.shortfall.model.Timing;
import org.shortfall.model.Version;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Reply;

/** How far this replica has come, as any thread may see it. Written on the sequencer's thread. */
public final class ReplicaState {
    private static final long NEVER = Long.MIN_VALUE;
    private static final long LONGEST_SILENCE_NS = TimeUnit.SECONDS.toNanos(2) + Timing.SLACK_NS;

    private volatile @Nullable Ledger latest;
    private volatile @Nullable Ledger readable;
    private volatile Predicate<String> revoked = _ -> false;
    private volatile long currentAtNs = NEVER;
    private volatile long lateInputsAtNs = NEVER;
    private volatile int slotsVersion = 1;

    /** How often it has come back from being cut off. Its whole shard may have been, and have missed another's revocation. */
    private final AtomicInteger returns = new AtomicInteger();

    private volatile int returnsAskedAbout;

    /** How many of those returns a comparison of FIX sessions has followed. It is the largest value while none is needed. */
    private volatile int returnsCompared = Integer.MAX_VALUE;

    private volatile @Nullable Runnable onReturn;
    private volatile boolean warm;
    private volatile boolean retired;
    private volatile boolean leftOut;
    private volatile boolean stuck;
    private volatile boolean hungRead;
    private volatile boolean paused;
    private volatile boolean mayLackForkFiles;
    private volatile boolean awaitsOtherShards;
    private volatile boolean mayLackAnything;
    private volatile boolean lacksMarginRules;
    private volatile long decidingShardHeardNs = NEVER;
    private volatile boolean watchesDecidingShard;
    private volatile Version leastToServe = Version.OLDEST_PEER;
    private volatile LackedRevocations lackedRevocations = LackedRevocations.NONE;

    /** The newest whole ledger, or null while a snapshot loads. Its names are good even while it is too far behind to answer. */
    public @Nullable Ledger latest() {
        return latest;
    }

    /** Gives {@link #latest} to {@code next}, or fails the call if a snapshot has begun to load since it was taken. */
    public void withLatest(Reply<?> reply, Consumer<Ledger> next) {
        Ledger ledger = latest;
        if (ledger == null) {
            reply.fail(Failure.unavailable("this node is loading a snapshot; send the inputs again"));
        } else {
            next.accept(ledger);
        }
    }

    /** The ledger to answer from; null while this replica catches up, doubts its own state, or has another slot table than its shard. */
    public @Nullable Ledger readable() {
        Ledger ledger = readable;
        return ledger != null && ledger.ownership().isSettledAt(slotsVersion) ? ledger : null;
    }

    /** How long ago this replica last held everything that was committed anywhere. */
    long outOfTouchMs(long nowNs) {
        long atNs = currentAtNs;
        return atNs == NEVER ? Answer.UNKNOWN_AGE : TimeUnit.NANOSECONDS.toMillis(nowNs - atNs);
    }

    boolean hasBeenCurrent() {
        return currentAtNs != NEVER;
    }

    public boolean isInTouch(long nowNs) {
        return TimeUnit.MILLISECONDS.toNanos(outOfTouchMs(nowNs)) <= Timing.OUT_OF_TOUCH_NS;
    }

    /** Whether some site has lately found that live trades wait too long to be journaled. */
    public boolean hasLateInputs(long nowNs) {
        long atNs = lateInputsAtNs;
        return atNs != NEVER && nowNs - atNs < Timing.FRESH_NS;
    }

    public void noteLateInputs(long nowNs) {
        lateInputsAtNs = nowNs;
    }

    public boolean isLeftBehind(long nowNs) {
        return TimeUnit.MILLISECONDS.toNanos(outOfTouchMs(nowNs)) >= Timing.LEFT_BEHIND_NS;
    }

    boolean isCutOff(long nowNs) {
        return outOfTouchMs(nowNs) > Grant.CURRENT_FOR_MS;
    }

    /** Until this replica has been current once, its files may be older than any revocation. */
    Grant grantOf(String tokenHash, long nowNs) {
        Ledger ledger = readable();

        LackedRevocations lacked = lackedRevocations;
        boolean undecided =
                ledger == null || currentAtNs == NEVER || awaitsOtherShards || mayLackAnything || lacked.hasUnnamed();
        Set<Role> roles = ledger == null || undecided ? Set.of() : ledger.rolesOf(tokenHash);
        Holder holder = ledger == null ? Holder.UNBOUND : ledger.holderOf(tokenHash);
        if ((roles.isEmpty() && revoked.test(tokenHash)) || lacked.end(holder.name(), tokenHash)) {
            return Grant.REVOKED;
        }
        Grant.Knowledge behind =
                outOfTouchMs(nowNs) > Grant.TRUSTED_FOR_MS ? Grant.Knowledge.LAPSED : Grant.Knowledge.BEHIND;
        return new Grant(
                roles,
                undecided || isCutOff(nowNs) || returnsAskedAbout != returns.get() ? behind : Grant.Knowledge.CURRENT,
                holder);
    }

    /** Whether the shard may still lack inputs that a recovery lost. */
    public boolean isRecovering() {
        Ledger ledger = latest;
        return ledger != null && ledger.recoveries().isOpen();
    }

    public boolean isCurrent(long nowNs) {
        return readable() != null && isInTouch(nowNs);
    }

    public boolean isServing(long nowNs) {
        return warm && !retired && !leftOut && !hungRead && !awaitsOtherShards && !awaitsUpgrade() && isCurrent(nowNs);
    }

    /** See {@link WarmUp}. */
    public boolean isWarm() {
        return warm;
    }

    public void setWarm() {
        warm = true;
    }

    /** See {@link PropagationLag}. */
    public boolean awaitsOtherShards() {
        return awaitsOtherShards;
    }

    /** Whether this node has been away, and the deciding shard has yet to say what was accepted meanwhile. */
    public boolean mayLackAnything() {
        return mayLackAnything;
    }

    /** Whether this node has been away, and its shard may not know of a FIX connection that the other shards do. */
    public boolean mayLackSessions() {
        return returnsCompared < returns.get();
    }

    /** From now on {@link #mayLackSessions} holds after a start or a return, until a comparison has ended. */
    public void requireSessionComparison() {
        returnsCompared = -1;
    }

    /** Call before asking the other shards about their sessions, and run the result once this shard knows as much. */
    public Runnable beginSessionComparison() {
        int soFar = returns.get();
        return () -> returnsCompared = soFar;
    }

    void setMayLackAnything(boolean mayLack) {
        mayLackAnything = mayLack;
    }

    void whenBack(Runnable ask) {
        onReturn = ask;
    }

    Runnable beginAsking() {
        int soFar = returns.get();
        return () -> returnsAskedAbout = soFar;
    }

    void setLackedRevocations(LackedRevocations lacked) {
        lackedRevocations = lacked;
    }

    void setAwaitsOtherShards(boolean awaits) {
        awaitsOtherShards = awaits;
    }

    /** A replica that can't yet stand in for either peer must not say that it is ready. */
    void setLeftOut(boolean isLeftOut) {
        leftOut = isLeftOut;
    }

    /** Whether its shard has forked, and the children may yet need files that this node does not have. */
    public boolean mayLackForkFiles() {
        return mayLackForkFiles;
    }

    /** Any thread may call it. */
    public void setMayLackForkFiles(boolean mayLack) {
        mayLackForkFiles = mayLack;
    }

    /** Whether its ledger has had entries to apply for a while, and has applied none. */
    public boolean isStuck() {
        return stuck;
    }

    public void setStuck(boolean isStuck) {
        stuck = isStuck;
    }

    /** Whether a read of its files hangs. Whatever shares that thread waits too, such as searches of its index or a peer's snapshot. */
    public boolean hasHungRead() {
        return hungRead;
    }

    void setHungRead(boolean hangs) {
        hungRead = hangs;
    }

    /** Whether it has stepped aside, as its heap alone is full. */
    public boolean isPaused() {
        return paused;
    }

    void setPaused(boolean isPaused) {
        paused = isPaused;
    }

    public boolean isRetired() {
        return retired;
    }

    void retire() {
        retired = true;
    }

    public void setLatest(Ledger ledger) {
        latest = ledger;
        revoked = ledger.revocations();
    }

    /** A heap that is over half full has no room for the old ledger beside the one that a snapshot is loading. */
    public void dropLatest() {
        readable = null;
        latest = null;
    }

    public void setReadable(boolean isReadable) {
        readable = isReadable ? latest : null;
        warm = warm && isReadable;
    }

    /** Whether the ledger holds the accounts that this node's slot table gives its shard, and no others. */
    public boolean hasOwnAccounts() {
        Ledger ledger = latest;
        return ledger == null || ledger.ownership().isSettledAt(slotsVersion);
    }

    /** Any thread may call it. */
    public void setSlotsVersion(int version) {
        slotsVersion = version;
    }

    public void setCurrentAt(long atNs) {
        Runnable ask = onReturn;
        if (ask != null && currentAtNs != NEVER && isCutOff(atNs)) {
            returns.incrementAndGet();
            ask.run();
        }
        currentAtNs = atNs;
    }

    void setLacksMarginRules(boolean lacks) {
        lacksMarginRules = lacks;
    }

    /** Whether shard 1 has a SPAN file or a house schedule that this replica has yet to get. */
    public boolean lacksMarginRules() {
        return lacksMarginRules;
    }

    void watchDecidingShard() {
        watchesDecidingShard = true;
    }

    void setDecidingShardHeardAt(long atNs) {
        decidingShardHeardNs = atNs;
    }

    /** Whether shard 1 may have accepted firm-wide inputs, longer ago than it takes to carry them, of which this replica knows nothing. */
    public boolean isDecidingShardSilent(long nowNs) {
        long heardNs = decidingShardHeardNs;
        return watchesDecidingShard && (heardNs == NEVER || nowNs - heardNs > LONGEST_SILENCE_NS) && !isNoticeClosed();
    }

    boolean isNoticeClosed() {
        Ledger ledger = latest;
        return ledger != null && ledger.notices().isClosed();
    }

    boolean isNoticeGiven() {
        Ledger ledger = latest;
        return ledger != null && ledger.notices().isGiven();
    }

    void serveOnlyFrom(Version least) {
        leastToServe = least;
    }

    /** Whether the shard has data from an older release, and has yet to activate the rules under which it may serve again. */
    public boolean awaitsUpgrade() {
        Ledger ledger = latest;
        return ledger != null
                && !ledger.version().has(leastToServe)
                && ledger.applied().position() > 0;
    }
}
