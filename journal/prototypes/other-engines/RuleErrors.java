// From a built checkout's root: sh journal/prototypes/other-engines/run.sh RuleErrors -Dday=CRASH [-Dbudget=800] [-Dgap=true] [-DnoBank=true], or RuleErrors -DepochMs=50 -Dseconds=60 [-Dwiden=4]
package org.shortfall.margin;

import static org.shortfall.harness.workload.Tape.*;
import static org.shortfall.margin.EngineBench.print;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.Tape;
import org.shortfall.model.Method;

/** How far every account's excess is from what a full repricing at the live marks gives, as a share of its requirement. It has no fills. */
public final class RuleErrors {
    private static final int WORKERS = 6, LATE_EPOCHS = (int) (50_000_000 / EPOCH_NS), SAMPLES = GAP ? 1 : 10;

    /** Cents, by account. */
    private record Values(long[] excess, long[] requirement) {}

    private record Pair(Values tried, Values truth) {}

    public static void main(String[] args) {
        Tape tape = new Tape();
        Layout layout = new Layout(tape.opening, tape.instruments);
        PullBook plain = EngineBench.compileAll(tape, layout);
        SheetMaker version2 = new SheetMaker(layout, tape.opening, tape.options, tape.openingVectors);
        SheetMaker repriced = new SheetMaker(layout, tape.opening, tape.options, tape.openingVectors);
        Version3 version3 = new Version3(tape, layout);
        List<AnchoredBook> books = IntStream.range(0, WORKERS).parallel().mapToObj(worker -> {
            AnchoredBook book = new AnchoredBook(layout, tape.accounts / WORKERS, _ -> {});
            book.open(version3.moves, version3.sheet);
            for (int account = worker; account < tape.accounts; account += WORKERS) {
                book.load(account / WORKERS, tape.method(account) == Method.PORTFOLIO, EngineBench.cash(tape, account), EngineBench.legs(tape, layout, account));
            }
            return book;
        }).toList();
        long[] marks = IntStream.range(0, tape.instruments).mapToLong(id -> tape.opening.listing(id).mark()).toArray();
        Map<String, List<Pair>> pairs = new LinkedHashMap<>();
        Values late = null;
        int gap = (tape.end - tape.first) / SAMPLES;
        for (int epoch = 0; epoch < tape.end; epoch++) {
            for (int i = 0; i < tape.changed[epoch].length; i++) {
                marks[tape.changed[epoch][i]] = tape.marks[epoch][i];
            }
            Sheet sheet = version2.make(tape.changed[epoch], tape.marks[epoch], tape.renewed[epoch], tape.vectors[epoch]);
            version3.next(epoch);
            books.parallelStream().forEach(book -> {
                book.begin(version3.moves, version3.sheet, false);
                book.takeEffect();
            });
            if (epoch >= tape.first && (tape.end - 1 - epoch) % gap == 0) {
                RiskVector[] vectors = Arrays.stream(tape.options).mapToObj(id -> {
                    Terms terms = tape.opening.listing(id).terms();
                    return new RiskVector.Modelled(new Anchor(terms, tape.opening.listing(terms.underlying()).terms(), marks[terms.underlying()], marks[id], layout.today));
                }).toArray(RiskVector[]::new);
                Values truth = values(plain, repriced.make(IntStream.range(0, marks.length).toArray(), marks, tape.options, vectors)), two = values(plain, sheet);
                long[] requirements = IntStream.range(0, tape.accounts).mapToLong(a -> books.get(a % WORKERS).requirementCents(a / WORKERS)).toArray();
                Values three = new Values(IntStream.range(0, tape.accounts).mapToLong(a -> books.get(a % WORKERS).equityCents(a / WORKERS) - requirements[a]).toArray(), requirements);
                pairs.computeIfAbsent("version 2", _ -> new ArrayList<>()).add(new Pair(two, truth));
                pairs.computeIfAbsent("version 2, 50 ms late", _ -> new ArrayList<>()).add(new Pair(late, truth));
                pairs.computeIfAbsent("version 3", _ -> new ArrayList<>()).add(new Pair(three, truth));
                pairs.computeIfAbsent("version 3 against 2", _ -> new ArrayList<>()).add(new Pair(three, two));
            }
            if (epoch + LATE_EPOCHS >= tape.first && (tape.end - 1 - epoch - LATE_EPOCHS) % gap == 0) {
                late = values(plain, sheet);
            }
        }
        pairs.forEach(RuleErrors::report);
    }

    private static Values values(PullBook book, Sheet sheet) {
        book.startEpoch(sheet);
        Values values = new Values(new long[book.programs.length], new long[book.programs.length]);
        for (int account = 0; account < book.programs.length; account++) {
            long[] program = book.current(account);
            values.requirement[account] = PullBook.requirementCents(program);
            values.excess[account] = PullBook.equityCents(program) - values.requirement[account];
        }
        return values;
    }

    private static void report(String name, List<Pair> pairs) {
        double[] errors = pairs.stream().flatMapToDouble(pair -> IntStream.range(0, pair.truth.excess.length)
                .mapToDouble(a -> 100.0 * Math.abs(pair.tried.excess[a] - pair.truth.excess[a]) / Math.max(1, pair.truth.requirement[a]))).sorted().toArray();
        long wronglyShort = 0, byOnePercent = 0, missed = 0;
        for (Pair pair : pairs) {
            for (int a = 0; a < pair.truth.excess.length; a++) {
                boolean isWronglyShort = pair.tried.excess[a] < 0 && pair.truth.excess[a] >= 0;
                wronglyShort += isWronglyShort ? 1 : 0;
                byOnePercent += isWronglyShort && 100 * pair.truth.excess[a] > pair.truth.requirement[a] ? 1 : 0;
                missed += pair.tried.excess[a] >= 0 && pair.truth.excess[a] < 0 ? 1 : 0;
            }
        }
        print("%-22s %% p50 %.4f, p99 %.3f, p99.9 %.3f, worst %.2f; accounts at one time wrongly short %.1f (%.1f of them with over 1%% to spare), missed %.1f", name,
                errors[errors.length / 2], errors[errors.length / 100 * 99], errors[errors.length / 1000 * 999], errors[errors.length - 1],
                1.0 * wronglyShort / pairs.size(), 1.0 * byOnePercent / pairs.size(), 1.0 * missed / pairs.size());
    }
}
