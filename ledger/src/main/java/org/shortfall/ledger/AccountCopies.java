package org.shortfall.ledger;

import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.shortfall.ledger.market.FrozenMarket;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.margin.accounts.FrozenAccount;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Tag;

/**
 * Many accounts, their values and the market, all at one position. The workers only freeze the accounts, a slice at a
 * time, so whatever is worked out from them holds up no fill.
 */
public final class AccountCopies {
    private record Frozen(int id, FrozenAccount account) {}

    private final Tag tag;
    private final FrozenMarket market;
    private final NameTables names;
    private final Findings values;
    private final Queue<Frozen> frozen = new ConcurrentLinkedQueue<>();

    /** On the apply thread. */
    AccountCopies(Tag tag, FrozenMarket market, NameTables names, int workers) {
        this.tag = tag;
        this.market = market;
        this.names = names;
        values = new Findings(names.accounts(), tag, Findings.Order.BY_ID, workers);
    }

    /** From the apply thread. {@code done} runs on the executor of the last worker to finish. */
    void start(Workers workers, Function<Book, IntPredicate> choice, Runnable done) {
        Runnable arrive = Workers.afterAll(2 * workers.all().size(), done);
        for (int index = 0; index < workers.all().size(); index++) {
            Worker worker = workers.all().get(index);
            Book.Listener listener = values.listenerFor(index);
            worker.submit(tag, tag, false, book -> {
                IntPredicate chosen = choice.apply(book);
                worker.value(
                        book.valueEveryone((account, value) -> {
                            if (chosen.test(account)) {
                                listener.valued(account, value);
                            } else if (!value.margin().reasons().isEmpty()) {
                                listener.flagged(account, value);
                            }
                        }),
                        arrive);
                worker.value(
                        book.visit(chosen, account -> frozen.add(new Frozen(account, book.freeze(account)))), arrive);
            });
        }
    }

    /** In the order of their ids. */
    public Census census() {
        return new Census(tag, values);
    }

    /** The incomplete accounts that were not chosen. */
    public List<TaggedValuation> otherIncomplete() {
        return values.flagged();
    }

    public FrozenMarket market() {
        return market;
    }

    public NameTables names() {
        return names;
    }

    /** Lends the accounts, in the census's order. Call it once, and soon: their fills are slower until it returns. */
    public <T> T use(Function<List<FrozenAccount>, T> work) {
        List<FrozenAccount> accounts = frozen.stream()
                .sorted(Comparator.comparingInt(Frozen::id))
                .map(Frozen::account)
                .toList();
        frozen.clear();
        try {
            return work.apply(accounts);
        } finally {
            accounts.forEach(FrozenAccount::discard);
        }
    }
}
