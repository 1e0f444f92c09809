package org.shortfall.ledger;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.reports.Spill;
import org.shortfall.margin.Book;
import org.shortfall.margin.Pass;
import org.shortfall.model.ActionList;
import org.shortfall.model.ApiToken;
import org.shortfall.model.Instrument;
import org.shortfall.model.Role;
import org.shortfall.model.Tag;

/**
 * A shard's deterministic state machine: a front that runs {@link ShardState}, and partitions that hold the accounts.
 *
 * <p>Every method may be called from any thread and returns at once; calls from one thread take effect in order.
 * Callbacks run on one of the ledger's executors and must be quick. The ledger queues whatever it is given, so the
 * caller bounds what is outstanding, with {@link #whenApplied}.
 */
public final class Ledger {
    private final Executor front;
    private final Partitions partitions;
    private final Dispatcher dispatcher;
    private final ShardState state;
    private final ShortfallStream stream;
    private volatile Tag applied;
    private boolean catchingUp;

    public Ledger(int shard, Executor front, List<Executor> partitions, LedgerListener listener, Spill spill) {
        this.front = front;
        applied = new Tag(shard, 0, 0);
        this.partitions = new Partitions(partitions, applied);
        dispatcher = new Dispatcher(this.partitions, listener);
        state = new ShardState(shard, dispatcher, spill);
        stream = new ShortfallStream(front, this.partitions, state.names().accounts(), listener);
    }

    /** Applies the journal's next body, which must be backed by an array that nobody changes. */
    public void apply(ByteBuffer body) {
        front.execute(() -> publish(state.judge(body)));
    }

    /** The same, with a receipt. One that has answers, opening positions or changes of terms may be overtaken. */
    public void apply(ByteBuffer body, boolean withAnswers, Consumer<Receipt> done) {
        front.execute(() -> {
            Verdicts verdicts = state.judge(body);
            boolean provisional = publish(verdicts);
            Tag tag = applied;
            Consumer<List<@Nullable Valuation>> answered = answers -> done.accept(verdicts.receipt(tag, answers));
            if (withAnswers) {
                partitions.read(names().accounts(), verdicts.accounts(), tag, tag.position(), answered);
            } else if (provisional) {
                partitions.whenApplied(tag, () -> answered.accept(List.of()));
            } else {
                answered.accept(List.of());
            }
        });
    }

    /** Steps go to the partitions before the tag is published, so a read that names the tag arrives behind them. */
    private boolean publish(Verdicts verdicts) {
        Tag before = applied;
        Tag after = state.tag();
        boolean provisional = dispatcher.send(before, after, verdicts, !catchingUp);
        if (after.epoch() != before.epoch()) {
            if (catchingUp) {
                stream.skip();
            } else {
                stream.sweep(after);
            }
        }
        applied = after;
        return provisional;
    }

    /** Calls back, in order, once every partition has applied all that came before. */
    public void whenApplied(Consumer<Tag> done) {
        front.execute(() -> {
            Tag tag = applied;
            partitions.whenApplied(tag, () -> done.accept(tag));
        });
    }

    /** How far the front has applied. A read may ask for any position up to this one. */
    public Tag applied() {
        return applied;
    }

    /** Epochs that the front has applied and whose sweeps have not ended. An epoch cut while this is 0 never waits. */
    public int unsweptEpochs() {
        return stream.unsweptEpochs();
    }

    /** While catching up, epochs set marks and sweep nothing. Reads stay exact. The next epoch after it values all. */
    public void catchingUp(boolean catchingUp) {
        front.execute(() -> this.catchingUp = catchingUp);
    }

    /** The roles of the API token with this hash, as far as the front has applied: none if it is unknown or revoked. */
    public Set<Role> rolesOf(String tokenHash) {
        return state.sections.tokens.rolesOf(tokenHash);
    }

    public void apiTokens(Consumer<List<ApiToken>> done) {
        front.execute(() -> done.accept(state.sections.tokens.list()));
    }

    public NameTables names() {
        return state.names();
    }

    /** The terms of the instrument with this id, or null if it is not defined. */
    public @Nullable Instrument terms(int instrument) {
        return state.sections.instruments.publishedTerms(instrument);
    }

    /**
     * Values accounts at {@code atLeastPosition} or later. Null is an unknown account. The read goes straight to the
     * partitions, so the position may be no more than one that {@link #applied}, a receipt or an answer has shown.
     */
    public void read(List<String> accounts, long atLeastPosition, Consumer<List<@Nullable Valuation>> done) {
        Tag sent = applied;
        if (sent.position() >= atLeastPosition) {
            read(accounts, sent, atLeastPosition, done);
        } else {
            // A partition has answered from a body that the front is still handing out.
            front.execute(() -> read(accounts, applied, atLeastPosition, done));
        }
    }

    private void read(List<String> accounts, Tag sent, long atLeastPosition, Consumer<List<@Nullable Valuation>> done) {
        if (sent.position() < atLeastPosition) {
            throw new IllegalStateException("a read needs position " + atLeastPosition + " of a ledger at " + sent);
        }
        Names names = names().accounts();
        int[] ids = new int[accounts.size()];
        for (int i = 0; i < ids.length; i++) {
            ids[i] = names.id(accounts.get(i));
        }
        partitions.read(names, ids, sent, atLeastPosition, done);
    }

    /** One account, or null if it is unknown, at the position reached by the calls before this one. */
    public void copy(String account, Consumer<@Nullable AccountCopy> done) {
        front.execute(() -> {
            int id = names().accounts().id(account);
            if (id == Names.UNKNOWN) {
                done.accept(null);
                return;
            }
            Tag tag = applied;
            FrozenMarket market = state.sections.instruments.frozenMarket();
            int local = partitions.localId(id);
            partitions
                    .all()
                    .get(partitions.indexOf(id))
                    .submit(
                            tag,
                            tag,
                            false,
                            book -> done.accept(
                                    book.hasAccount(local)
                                            ? new AccountCopy(tag, book.write(local), market, names())
                                            : null));
        });
    }

    /** Every account, at the position reached by the calls before this one. */
    public void census(Consumer<Census> done) {
        list(Book::valueEveryone, Findings.BY_ID, done);
    }

    /** The accounts in shortfall, worst first and then by name, at the position reached by the calls before this one. */
    public void shortfalls(Consumer<Census> done) {
        list(Book::valueShortfalls, Findings.WORST_FIRST, done);
    }

    private void list(
            BiFunction<Book, Book.Listener, Pass> start, Comparator<Findings.Row> order, Consumer<Census> done) {
        front.execute(() -> {
            Tag tag = applied;
            Consumer<Findings> listed = accounts -> done.accept(new Census(tag, accounts));
            partitions.collect(names().accounts(), tag, start, order, listed);
        });
    }

    /**
     * The accounts in shortfall as of the next epoch, worst first. It is delivered on the front's executor just after
     * {@link LedgerListener#swept} for that epoch, so the stream joins it with nothing missed or repeated.
     */
    public void shortfallsAtNextEpoch(Consumer<Census> done) {
        front.execute(() -> stream.listAtNextEpoch(done));
    }

    /**
     * The crossings of the swept epochs after {@code epoch} (empty ones left out), or null if they are no longer known
     * and the subscriber must take the list again. Delivered on the front's executor, between calls to the listener.
     */
    public void crossingsAfter(long epoch, Consumer<@Nullable List<Crossings>> done) {
        front.execute(() -> done.accept(stream.after(epoch)));
    }

    /** The oldest inputs in suspense. */
    public void suspense(int limit, Consumer<List<Suspended>> done) {
        front.execute(() -> done.accept(state.sections.suspense.oldest(limit, state.sections.instruments::isListed)));
    }

    public void actions(Consumer<ActionList> done) {
        front.execute(() -> done.accept(state.actions.list()));
    }

    public void market(Consumer<FrozenMarket> done) {
        front.execute(() -> done.accept(state.frozenMarket()));
    }

    public void counts(Consumer<Counts> done) {
        Sections sections = state.sections;
        front.execute(() -> done.accept(new Counts(
                applied,
                sections.accounts.count(),
                sections.instruments.count(),
                sections.identities.openSources(),
                sections.identities.sizeBytes(),
                sections.suspense.size(),
                stream.inShortfall())));
    }

    /** Writes the state at the position reached by the calls before this one, while later bodies are applied. */
    public void snapshot(SnapshotSink sink) {
        front.execute(() -> new SnapshotJob(front, state, sink).start(partitions));
    }

    /** Gives a new ledger a snapshot's next chunk. {@code taken} runs when it is used up, for push-back. */
    public void restore(byte[] chunk, Runnable taken) {
        front.execute(() -> {
            state.restore(chunk);
            dispatcher.send(applied, applied, new Verdicts(0), false);
            partitions.whenApplied(applied, taken);
        });
    }

    /** Follows the last chunk. Bodies may be applied straight after this call; reads must wait for {@code done}. */
    public void finishRestore(Consumer<Tag> done) {
        front.execute(() -> {
            state.finishRestore();
            Tag tag = state.tag();
            stream.skip();
            partitions.whenApplied(tag, () -> done.accept(tag));
            applied = tag;
        });
    }
}
