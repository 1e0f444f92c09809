package org.shortfall.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Token;

/**
 * One call whose opening positions take several batches. Its notices go ahead of it in the same list, and are ended once
 * it has. Only then does its handler hear, so that a read after an acknowledgement finds the flags gone.
 */
final class FlaggedLoad implements Handler<Ack> {
    private final ClusterClient client;
    private final LoadNotices notices;

    private final Handler<Ack> handler;
    private final List<Input> inputs;
    private final int first;
    private final @Nullable Ack[] acks;
    private final @Nullable ShortfallException[] failures;
    private final long[] ackedNs;
    private final AtomicInteger open;

    FlaggedLoad(ClusterClient client, LoadNotices notices, List<Input> given, Handler<Ack> handler) {
        this.client = client;
        this.notices = notices;

        this.handler = handler;
        inputs = new ArrayList<>(notices.beginning());
        first = inputs.size();
        inputs.addAll(given);
        acks = new Ack[inputs.size()];
        failures = new ShortfallException[inputs.size()];
        ackedNs = new long[inputs.size()];
        open = new AtomicInteger(inputs.size());
    }

    /** The accounts whose openings may not share a batch: the list is longer than a run, or has other inputs between them. */
    static Set<String> partedAccounts(List<Input> inputs, int maxRun) {
        Map<String, Integer> othersBefore = new HashMap<>();
        Set<String> parted = new LinkedHashSet<>();
        int others = 0;
        for (Input input : inputs) {
            if (input instanceof OpeningPosition position) {
                Integer earlier = othersBefore.put(position.account(), others);
                if (earlier != null && (earlier != others || inputs.size() > maxRun)) {
                    parted.add(position.account());
                }
            } else {
                others++;
            }
        }
        return parted;
    }

    List<Input> inputs() {
        return inputs;
    }

    @Override
    public void onResult(int index, Ack ack) {
        acks[index] = ack;
        ackedNs[index] = System.nanoTime();
        countEnd();
    }

    @Override
    public void onFailure(int index, ShortfallException failure) {
        failures[index] = failure;
        countEnd();
    }

    private void countEnd() {
        if (open.decrementAndGet() == 0) {
            Thread.startVirtualThread(this::end);
        }
    }

    /** If a row may still come, the flags stay for the next attempt to end. */
    private void end() {
        ShortfallException failure = Arrays.stream(failures)
                .filter(Objects::nonNull)
                .filter(each -> each.reason() != ShortfallException.Reason.INVALID)
                .findFirst()
                .orElse(null);
        if (failure == null) {
            try {
                cover(notices.send(true));
            } catch (CompletionException e) {
                failure = e.getCause() instanceof ShortfallException known
                        ? known
                        : ShortfallException.unavailable(e.toString());
            }
        }
        if (failure != null) {
            boolean isBegun = Arrays.stream(acks).anyMatch(Objects::nonNull);
            Arrays.fill(failures, isBegun ? failure.despite("the load is not finished") : failure);
        }
        client.tell(this::tellHandler);
    }

    private void cover(List<Ack> ends) {
        Token after = ends.stream().map(Ack::token).reduce(Token::merge).orElseThrow();
        long nowNs = System.nanoTime();
        for (int index = first; index < acks.length; index++) {
            Ack ack = acks[index];
            if (ack != null) {
                Answer answer = ack.answer() == null ? null : ack.answer().agedBy(Call.toMs(nowNs - ackedNs[index]));
                acks[index] = new Ack(ack.outcome(), ack.reason(), ack.token().merge(after), answer, ack.resent());
            }
        }
    }

    private void tellHandler() {
        Handler<Ack> guarded = new GuardedHandler<>(handler);
        for (int index = first; index < acks.length; index++) {
            ShortfallException failure = failures[index];
            if (failure == null) {
                guarded.onResult(index - first, Objects.requireNonNull(acks[index]));
            } else {
                guarded.onFailure(index - first, failure);
            }
        }
    }
}
