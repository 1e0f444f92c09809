package org.shortfall.harness.verify;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.harness.results.Sample;
import org.shortfall.harness.results.Wrongs;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.model.Answer;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.protocol.service.Query;

/** Has answers from the run recomputed at their own tags, from a node's files, by the reference calculation. */
final class SampleAudit {
    private static final int MAX_SAMPLES = 3_000;

    /** An account is recomputed about until this many of its positions have been, and at least twice. */
    private static final int POSITIONS_PER_ACCOUNT = 10_000;

    private final ShortfallClient client;
    private final Wrongs wrongs;
    private long recomputed;
    private long pastHistory;

    SampleAudit(ShortfallClient client, Wrongs wrongs) {
        this.client = client;
        this.wrongs = wrongs;
    }

    long recomputed() {
        return recomputed;
    }

    long pastHistory() {
        return pastHistory;
    }

    void check(WorkloadAccounts accounts, List<Sample> samples) {
        affordable(accounts, samples).stream()
                .sorted(Comparator.comparingLong(sample -> sample.tag().position()))
                .collect(Collectors.groupingBy(sample -> sample.tag().shard()))
                .forEach(this::checkShard);
        if (recomputed == 0 && pastHistory > 0) {
            wrongs.add(
                    "none of the " + pastHistory + " samples could be recomputed: the nodes keep too little history");
        }
    }

    private static List<Sample> affordable(WorkloadAccounts accounts, List<Sample> samples) {
        List<Sample> shuffled = new ArrayList<>(new LinkedHashSet<>(samples));
        Collections.shuffle(shuffled, new Random(samples.size()));
        int[] taken = new int[accounts.count()];
        List<Sample> chosen = new ArrayList<>();
        for (Sample sample : shuffled) {
            int account = accounts.indexOf(sample.account());
            if (chosen.size() < MAX_SAMPLES && taken[account]++ < 2 + POSITIONS_PER_ACCOUNT / accounts.size(account)) {
                chosen.add(sample);
            }
        }
        return chosen;
    }

    /** A node keeps only its recent history, so the oldest samples are left out until it has the rest. */
    private void checkShard(int shard, List<Sample> oldestFirst) {
        for (int from = 0; from < oldestFirst.size(); from += (oldestFirst.size() - from) / 4 + 1) {
            List<Sample> samples = oldestFirst.subList(from, oldestFirst.size());
            Optional<List<Answer>> answers = recompute(shard, samples);
            if (answers.isPresent()) {
                compare(samples, answers.get());
                pastHistory += from;
                return;
            }
        }
        pastHistory += oldestFirst.size();
    }

    private Optional<List<Answer>> recompute(int shard, List<Sample> samples) {
        List<AccountAt> wanted = samples.stream()
                .map(sample -> new AccountAt(sample.account(), sample.tag().position()))
                .toList();
        try {
            return Optional.of(client.query(shard, new Query.AsOf(wanted), Consistency.CONFIRMED)
                    .join()
                    .value()
                    .answers());
        } catch (CompletionException e) {
            if (ShortfallException.is(ShortfallException.Reason.NOT_FOUND, e)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private void compare(List<Sample> samples, List<Answer> answers) {
        for (int i = 0; i < samples.size(); i++) {
            recomputed++;
            if (!samples.get(i).equals(Sample.of(answers.get(i)))) {
                wrongs.add("the run answered " + samples.get(i) + ", but recomputation gives "
                        + Sample.of(answers.get(i)));
            }
        }
    }
}
