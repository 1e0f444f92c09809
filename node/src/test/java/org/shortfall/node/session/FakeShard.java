package org.shortfall.node.session;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.shortfall.model.Answer;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Margin;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.StampRequest;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.NameIds;
import org.shortfall.protocol.service.Receipt;

/** The state that a shard's three fake nodes share. An account's equity is the sum of its fills' quantities. */
final class FakeShard implements NameIds {
    private static final long BEFORE_START_NS = System.nanoTime() - TimeUnit.HOURS.toNanos(1);

    volatile boolean hasLostOriginals;
    volatile long lastStamp;
    volatile boolean keepsForgetting;
    final AtomicInteger generation = new AtomicInteger();

    final int shard;
    private final Map<String, Integer> ids = new ConcurrentHashMap<>();
    private final List<String> names = new ArrayList<>();
    private final List<Input> saved = new ArrayList<>();
    private final Set<Input> seen = new HashSet<>();
    private final Set<Long> requests = new HashSet<>();
    private final Map<String, Long> equities = new HashMap<>();
    private long position;

    FakeShard(int shard) {
        this.shard = shard;
    }

    @Override
    public int idOf(NameSpace space, String name) {
        return ids.getOrDefault(name, UNKNOWN);
    }

    @Override
    public int generation() {
        return keepsForgetting ? generation.incrementAndGet() : generation.get();
    }

    synchronized int intern(String name) {
        return ids.computeIfAbsent(name, _ -> {
            names.add(name);
            return names.size() - 1;
        });
    }

    synchronized String name(int id) {
        return names.get(id);
    }

    synchronized List<Input> saved() {
        return List.copyOf(saved);
    }

    synchronized Tag tag() {
        return new Tag(shard, position, 0);
    }

    synchronized Answer answer(String account) {
        Long equity = equities.get(account);
        return equity == null ? null : answer(account, equity, tag());
    }

    static Answer answer(String account, long equity, Tag tag) {
        Margin margin = new Margin(BigDecimal.valueOf(100 * equity, 2), BigDecimal.valueOf(0, 2), false, false);
        return new Answer(account, margin.withReasons(reasonsOf(account)), tag, 1, false);
    }

    /** An account whose name starts with "flagged" has a reason of its own, and one that they all share. */
    static List<Reason> reasonsOf(String account) {
        Reason shared = Reason.of(Reason.Cause.SUSPECT_MARK);
        return account.startsWith("flagged") ? List.of(shared, shared.withInstrument(account)) : List.of();
    }

    synchronized List<Answer> everyone() {
        return equities.keySet().stream().map(this::answer).toList();
    }

    synchronized Receipt apply(Body body, boolean withAnswers) {
        boolean repeated = body instanceof Records records && !requests.add(records.requestId());
        lastStamp = body instanceof Records records ? records.stamp() : lastStamp;
        Outcome[] outcomes = new Outcome[body.inputCount()];
        Answer[] answers = new Answer[outcomes.length];
        Map<Integer, String> reasons = new HashMap<>();
        for (int row = 0; row < outcomes.length; row++) {
            Input input = body instanceof Postings postings
                    ? input(postings, row)
                    : ((Records) body).inputs().get(row);
            position++;
            outcomes[row] = repeated ? Outcome.DUPLICATE : apply(input);
            if (outcomes[row] == Outcome.REFUSED) {
                reasons.put(row, "the source is closed");
            } else if (outcomes[row] == Outcome.DUPLICATE && hasLostOriginals) {
                reasons.put(row, "could not compare");
            }
            answers[row] = input instanceof Input.ForAccount owned ? answer(owned.account()) : null;
        }
        return new Receipt(
                position,
                outcomes,
                reasons,
                withAnswers ? AnswerRows.of(answers) : null,
                System.nanoTime(),
                body instanceof StampRequest ? System.nanoTime() - BEFORE_START_NS : 0);
    }

    private Outcome apply(Input input) {
        if (input instanceof Fill fill && seen.contains(new CloseSource(fill.source()))) {
            return Outcome.REFUSED;
        }
        if (!seen.add(input) && input instanceof Fill) {
            return Outcome.DUPLICATE;
        }
        saved.add(input);
        if (input instanceof Fill fill) {
            equities.merge(fill.account(), fill.quantity(), Long::sum);
        }
        return Outcome.SAVED;
    }

    private Input input(Postings postings, int row) {
        String account = name(postings, NameSpace.ACCOUNT, row);
        String book = name(postings, NameSpace.BOOK, row);
        String instrument = name(postings, NameSpace.INSTRUMENT, row);
        if (postings.type() == Postings.Type.OPENING_POSITIONS) {
            return new OpeningPosition(account, book, instrument, postings.quantity(row));
        }
        return new Fill(
                name(postings, NameSpace.SOURCE, row),
                postings.sequence(row),
                account,
                book,
                instrument,
                postings.quantity(row),
                postings.price(row),
                postings.timeNs(row));
    }

    private String name(Postings postings, NameSpace space, int row) {
        int ref = postings.ref(space, row);
        return name(ref < 0 ? intern(postings.literal(ref)) : ref);
    }
}
