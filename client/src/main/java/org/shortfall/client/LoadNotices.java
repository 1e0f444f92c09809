package org.shortfall.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.shortfall.model.Clock;
import org.shortfall.model.Input;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Token;
import org.shortfall.protocol.wire.Wire;

/**
 * Flags accounts while their opening positions arrive in more than one batch, since half of an account can look like a
 * shortfall. {@link ShortfallClient#submitAll(List)} does this by itself; use it around a load of several calls.
 */
public final class LoadNotices {
    private static final int AT_ONCE = 4096;

    private final ShortfallClient client;
    private final List<String> accounts;
    private final long startedNs = Clock.SYSTEM.wallNs();

    public LoadNotices(ShortfallClient client, Collection<String> accounts) {
        this.client = client;
        this.accounts = List.copyOf(accounts);
    }

    /** Whether so many opening positions, sent in one call, are applied together. */
    public static boolean fitOneBatch(long positions) {
        return positions <= Wire.MAX_POSTINGS;
    }

    /** Blocks until the accounts are flagged. */
    public void begin() {
        send(false);
    }

    /** Blocks until their flags have ended. If the load has failed, leave them for its next attempt to end. */
    public void end() {
        send(true);
    }

    static CompletableFuture<List<Ack>> around(
            ShortfallClient client,
            List<? extends Input> inputs,
            Function<List<? extends Input>, CompletableFuture<List<Ack>>> submit) {
        if (inputs instanceof TradeColumns) {
            return submit.apply(inputs);
        }
        List<String> holders = inputs.stream()
                .<String>mapMulti((input, found) -> {
                    if (input instanceof OpeningPosition position) {
                        found.accept(position.account());
                    }
                })
                .toList();
        if (fitOneBatch(holders.size())) {
            return submit.apply(inputs);
        }
        LoadNotices notices =
                new LoadNotices(client, holders.stream().distinct().toList());
        // In one call, so that the inputs keep their place ahead of the caller's next.
        List<Input> all = new ArrayList<>(notices.of(notices.accounts, false));
        all.addAll(inputs);
        return submit.apply(all)
                .thenApplyAsync(
                        acks -> {
                            List<Ack> ends = notices.send(true);
                            return covering(acks.subList(notices.accounts.size(), acks.size()), ends);
                        },
                        Thread::startVirtualThread);
    }

    /** A read after one of these acknowledgements must find the flags gone. */
    private static List<Ack> covering(List<Ack> acks, List<Ack> ends) {
        Token after = ends.stream().map(Ack::token).reduce(Token::merge).orElseThrow();
        return acks.stream()
                .map(ack -> new Ack(ack.outcome(), ack.reason(), ack.token().merge(after), null, ack.resent()))
                .toList();
    }

    private List<Ack> send(boolean ended) {
        List<Ack> acks = new ArrayList<>();
        for (int from = 0; from < accounts.size(); from += AT_ONCE) {
            List<String> some = accounts.subList(from, Math.min(accounts.size(), from + AT_ONCE));
            acks.addAll(Gathered.acks(client, of(some, ended), false).join());
        }
        return acks;
    }

    private List<LoadNotice> of(List<String> some, boolean ended) {
        return some.stream()
                .map(account -> new LoadNotice(account, startedNs, ended))
                .toList();
    }
}
