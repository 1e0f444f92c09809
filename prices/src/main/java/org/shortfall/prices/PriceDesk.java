package org.shortfall.prices;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.shortfall.model.Clock;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.PriceStatus;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;

/**
 * One replica's prices: it conflates the site's ticks, cuts epochs while it leads, relays the ticks that the leader
 * lacks while it follows, and knows how old each epoch's prices are. Every method may be called from any thread and
 * returns at once. The work, the callbacks and the {@link Output} run on the executor, in the order of the calls.
 */
public final class PriceDesk {
    public static final int NO_LEADER = -1;

    /** The longest that {@link #afterLateTicks} waits. */
    public static final long LONGEST_WAIT_NS = LateTicks.LONGEST_WAIT_NS;

    /**
     * Where the desk stands in its shard.
     *
     * @param self this replica's number, from 0
     * @param bootId random, and new for each process
     * @param feedClockErrorNs how wrong a feed's clock may be. It counts toward every age, and a tick dated further
     *     ahead is refused
     */
    public record Options(int self, int members, long bootId, long feedClockErrorNs) {

        public Options {
            Limits.whole("a replica's number", self, 0, members - 1L);
            Limits.whole("the feed clock error in nanoseconds", feedClockErrorNs, 0, Timing.FRESH_NS / 2);
        }

        public Options(int self, int members, long bootId) {
            this(self, members, bootId, Limits.DEFAULT_FEED_CLOCK_ERROR_NS);
        }
    }

    public interface Output {
        /**
         * Appends the epoch to the journal if this replica still leads in that term, and otherwise drops it. A term's
         * epochs must be appended in order, with none left out before a later one, and never passed to another leader.
         */
        void propose(long term, Epoch epoch);

        /** The message may be lost, repeated or overtaken. */
        void send(int peer, byte[] message);

        /** The shard's witnesses at the other sites, which answer pings. */
        default List<Integer> witnessesElsewhere() {
            return List.of();
        }

        /** A peer's message could not be read, and was dropped. */
        default void unreadable(int peer, InvalidInputException problem) {}

        /** This site now has late ticks for these instruments. {@link Freshness#lateTickAgeMs} gives their ages. */
        default void lateTicksBegan(int[] instruments) {}

        /** The latest epoch lacks none of these instruments' late ticks. */
        default void lateTicksEnded(int[] instruments) {}

        /** This site has ceased to vouch for its copy of the feed, because that loses ticks, or vouches for it again. */
        default void trustChanged(String feed, boolean isTrusted) {}

        /** Whether version 8 is active. Until then a peer may be unable to read the progress that goes with a relay. */
        default boolean peersReadVersion8() {
            return true;
        }

        /** Whether the instrument's symbol belonged to another instrument at this time, so that a tick of that time is the other's. */
        default boolean symbolMeantAnother(int instrument, long timeNs) {
            return false;
        }

        /** Whether this replica lacks much of the journal, and so can't tell which of its marks the leader has. */
        default boolean isOutOfTouch() {
            return false;
        }
    }

    private final Executor executor;
    private final Output output;
    private final DeskState state;
    private final AtomicBoolean tickQueued = new AtomicBoolean();
    private final AtomicBoolean inputsAwaitEpoch = new AtomicBoolean();

    private volatile long lastEpochWorkNs;

    /** @param unsweptEpochs how many committed epochs the ledger has yet to value */
    public PriceDesk(Options options, Executor executor, Clock clock, IntSupplier unsweptEpochs, Output output) {
        this.executor = executor;
        this.output = output;
        state = new DeskState(options, clock, inputsAwaitEpoch, new EpochPacer(unsweptEpochs), output);
    }

    /** The clock of every monotonic time that this desk is given. */
    public long monotonicNs() {
        return state.monotonicNs();
    }

    public AgreedClock agreedClock() {
        return state.time.agreed();
    }

    public Freshness freshness() {
        return state.freshness;
    }

    /** Takes a message from one of this site's feeds. The caller bounds how many await their outcome. */
    public void publish(FeedMessage message, Consumer<FeedOutcome> done) {
        executor.execute(() -> done.accept(state.publish(message)));
    }

    public void fromPeer(int peer, byte[] message) {
        executor.execute(() -> {
            PeerMessage decoded;
            try {
                decoded = PeerMessage.decode(message);
            } catch (InvalidInputException e) {
                output.unreadable(peer, e);
                return;
            }
            state.fromPeer(peer, decoded);
        });
    }

    /** Call every millisecond or so. */
    public void tick() {
        if (state.wantsTick() && !tickQueued.getAndSet(true)) {
            executor.execute(() -> {
                tickQueued.set(false);
                state.tick();
            });
        }
    }

    /** Call whenever either changes. A replica that takes the lead cuts its first epoch at once. */
    public void leadership(long term, int leader) {
        executor.execute(() -> state.leadership(term, leader));
    }

    /**
     * An instrument was defined or restored, or its terms or its mark changed outside an epoch. Call this in journal
     * order with {@link #committed}, and before any answer can reflect it.
     *
     * @param markTimeNs negative while the mark is the opening price, and zero if the ledger has taken its date away
     */
    public void listed(int id, Instrument terms, int feed, long mark, long markTimeNs) {
        state.freshness.listed(id, feed, terms.feed());
        executor.execute(() -> state.listed(id, terms, feed, mark, markTimeNs));
    }

    /** The instrument's mark, as last {@linkplain #listed listed}, is this price of its feed's less dividends. */
    public void wentEx(int id, long quote) {
        executor.execute(() -> state.wentEx(id, quote));
    }

    /** A name, which has the id {@code spelling} in feeds' messages, means this instrument from now on. Call this before any answer can reflect it. */
    public void named(int spelling, String name, int instrument) {
        Runnable counted = state.freshness.awaitHeldTicks(instrument, state.heldSinceNs(spelling, name));
        executor.execute(() -> {
            state.named(spelling, name, instrument);
            counted.run();
        });
    }

    /** The ledger applied an epoch, which has this number in answers' tags. */
    public void committed(long number, Epoch epoch) {
        boolean followsSnapshot =
                state.freshness.applied(number, !epoch.mentions().isEmpty());
        long appliedAtNs = state.monotonicNs();
        executor.execute(() -> state.committed(number, epoch, followsSnapshot, appliedAtNs));
    }

    /** The ledger has come from a snapshot of this time. */
    public void restored(long timeNs) {
        executor.execute(() -> state.time.journalReached(timeNs));
    }

    /** An epoch has been valued, and kept the ledger's busiest thread at work for this long. */
    public void epochTook(long workNs) {
        lastEpochWorkNs = workNs;
        if (state.isLeading()) {
            executor.execute(() -> state.pacer.epochTook(workNs));
        }
    }

    /** Lengthens rounds to this, if need be past their usual limit, or with 0 ends that. */
    public void setLeastRound(long roundNs) {
        state.pacer.setLeastRound(roundNs);
    }

    /** Safe on any thread. */
    public long lastEpochWorkNs() {
        return lastEpochWorkNs;
    }

    /**
     * Takes over the sets of instruments that their own feeds have not mentioned in the journal, and that are settled. Call
     * this whenever either changes, in journal order, and before {@link #committed} for the epoch that changed it.
     *
     * @param doubted those of the first whose marks an epoch has doubted, so that only a new tick can price them
     */
    public void unmentioned(BitSet instruments, BitSet doubted, BitSet settled) {
        executor.execute(() -> state.mentions.await(instruments, doubted, settled));
    }

    /** Calls back once the journal has the late ticks noticed by this monotonic time, or after a commit or so without. */
    public void afterLateTicks(long noticedByNs, Runnable resume) {
        executor.execute(() -> state.afterLateTicks(noticedByNs, resume));
    }

    /** The ledger applied something other than an epoch. The shortfall stream will not show it until one follows. */
    public void inputsJournaled() {
        inputsAwaitEpoch.set(true);
    }

    /** The leader cuts an epoch once it is this time, even if nothing has changed. Replaces the last such time. */
    public void cutAt(long timeNs) {
        state.freshness.epochNeededAt(timeNs);
        executor.execute(() -> state.cutAt(timeNs));
    }

    public void status(Consumer<PriceStatus> done) {
        executor.execute(() -> done.accept(state.status()));
    }
}
