package org.shortfall.ledger.names;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Trade;
import org.shortfall.model.Validator;
import org.shortfall.model.Version;
import org.shortfall.protocol.ByteReader;

/**
 * Instruments' names, of which one instrument may have several. Any of them gives its id, and the id gives its present
 * symbol. The id is that of its first name, so a change of symbol moves nothing.
 *
 * <p>What a name means can change, so clients' batches use the {@link #spellings} instead.
 */
public final class InstrumentNames extends Names {
    /** Begins the spellings that exist only to give an id to a freed name. No user can send one. */
    private static final String PLACEHOLDER = "\0freed ";

    public final FormerNames formerOwners;

    private final Names spellings;
    /** By spelling. Past the end, as for most shards throughout, a spelling means the instrument of its own id. */
    private volatile int[] meanings = {};
    /** By instrument, the spelling of its symbol. */
    private volatile int[] symbols = {};

    /** By spelling, what it meant before, oldest first. */
    private final Map<Integer, List<Integer>> formerMeanings = new ConcurrentHashMap<>();

    /** By instrument, the spellings that mean it, other than the one of its own id. */
    private final Dependents otherSpellings = new Dependents();

    /** By merged instrument, a later one in its chain of mergers, so that no chain is walked twice. It is not replicated. */
    private final Map<Integer, Integer> shortcuts = new ConcurrentHashMap<>();

    /** By id, the generation that began when its last owner was forgotten. */
    private int[] forgottenIn = {};

    private volatile int generation;
    private volatile int reusedGeneration;

    private Runnable onChanged = () -> {};
    private Supplier<Version> version = () -> Version.CURRENT;

    InstrumentNames() {
        this(new Names(), new FormerNames());
    }

    private InstrumentNames(Names spellings, FormerNames formerOwners) {
        this.formerOwners = formerOwners;
        this.spellings = spellings;
    }

    /** The listener hears whenever a name that is in use gets another meaning, or another past. */
    public void onChanged(Runnable listener) {
        onChanged = listener;
        formerOwners.onChanged(listener);
    }

    public void followVersion(Supplier<Version> active) {
        version = active;
    }

    private boolean has(RuleChange change) {
        return version.get().has(change);
    }

    /** The names with their present meanings, whatever changes later. On the apply thread. */
    public InstrumentNames frozen() {
        InstrumentNames copy = new InstrumentNames(spellings, formerOwners);
        copy.meanings = meanings.clone();
        copy.symbols = symbols.clone();
        copy.forgottenIn = forgottenIn.clone();
        copy.formerMeanings.putAll(formerMeanings);
        Version active = version.get();
        copy.version = () -> active;
        return copy;
    }

    /** Rises whenever names are forgotten. An id that was looked up in this generation holds for all of it. */
    public int generation() {
        return generation;
    }

    /**
     * A process whose names are older than this generation may still use some ids for instruments that have since lost
     * them to others.
     */
    public int reusedGeneration() {
        return reusedGeneration;
    }

    /**
     * The generation since which the id has had its present owner, or none. On the apply thread, or in a frozen copy.
     */
    public int generationOf(int id) {
        return id < forgottenIn.length ? forgottenIn[id] : 0;
    }

    /** Each instrument that has, or once had, another name. */
    public BitSet withOtherNames() {
        BitSet found = new BitSet();
        changed(meanings, symbols).forEach(id -> {
            found.set(id);
            found.set(meaning(id));
        });
        formerMeanings.values().forEach(former -> former.forEach(found::set));
        return found;
    }

    /** For instruments that have no other names. The generation rises last, so whoever sees it finds the names gone. */
    public void forget(BitSet ids) {
        int next = generation + 1;
        ids.stream().forEach(id -> {
            spellings.forget(id);
            setGeneration(id, next);
        });
        generation = next;
        onChanged.run();
    }

    public void reuse(int id, String name) {
        reusedGeneration = Math.max(reusedGeneration, generationOf(id));
        spellings.replace(id, name);
    }

    private void setGeneration(int id, int value) {
        if (id >= forgottenIn.length) {
            forgottenIn = Arrays.copyOf(forgottenIn, id + id / 4 + 1);
        }
        forgottenIn[id] = value;
    }

    /** It is restored after the names. */
    public Section generationSection() {
        return new Section() {
            @Override
            public Items freeze() {
                int[] frozen = forgottenIn.clone();
                return new Items(frozen.length, (out, id) -> {
                    if (frozen[id] != 0) {
                        out.varint(id).varint(frozen[id]);
                    }
                });
            }

            @Override
            public void restore(ByteReader item) {
                int id = (int) item.varint();
                setGeneration(id, (int) item.varint());
                generation = Math.max(generation, generationOf(id));
                reusedGeneration = Math.max(reusedGeneration, spellings.isForgotten(id) ? 0 : generationOf(id));
            }
        };
    }

    /** Each name under an id of its own, which lasts until the name is forgotten. */
    public Names spellings() {
        return spellings;
    }

    /** The instrument that a spelling means now. */
    public int meaning(int spelling) {
        return at(meanings, spelling);
    }

    /** The instrument that a spelling meant at this time. */
    public int meaningAt(int spelling, long timeNs) {
        FormerNames.Former name = formerOwners.ofSpelling(spelling, timeNs);
        return name == null ? meaning(spelling) : name.instrument();
    }

    /** The instrument that a spelling meant at this position of the journal, for an input that has no time. */
    public int meaningAtPosition(int spelling, long position) {
        for (FormerNames.Former name : formerOwners.of(spelling)) {
            if (position < name.position()) {
                return name.instrument();
            }
        }
        return meaning(spelling);
    }

    /** Ends the span in which the spelling has had its present meaning. */
    public void endSpan(int spelling, long timeNs, long position) {
        formerOwners.add(new FormerNames.Former(spelling, meaning(spelling), timeNs, UNKNOWN, position));
    }

    /**
     * Ends the span of a name that is about to go to another instrument. The symbols of both come first, as those are what
     * they are called at any earlier time.
     */
    public void handOver(int spelling, int to, long timeNs, long position) {
        for (int each : List.of(at(symbols, meaning(spelling)), at(symbols, to), spelling)) {
            formerOwners.add(new FormerNames.Former(each, meaning(each), timeNs, UNKNOWN, position, true, false));
        }
    }

    /** The present symbol of whatever the name meant at this time, if it has since been handed to another instrument. */
    public String symbolAt(String name, long timeNs) {
        FormerNames.Former former = formerOwners.ofSpelling(spellings.id(name), timeNs);
        return former != null
                        && (former.isKept() || (former.buyer() != UNKNOWN && has(RuleChange.NAMES_KEEP_THEIR_COMPANY)))
                ? name(survivor(former.instrument()))
                : symbol(name);
    }

    /** The spelling has its present meaning only from this time. Until then it keeps the one that it had before. */
    public void beginSpan(int spelling, long timeNs, long position) {
        List<Integer> former = formerMeanings.get(spelling);
        if (former != null && formerOwners.ofSpelling(spelling, timeNs - 1) == null) {
            formerOwners.add(new FormerNames.Former(spelling, former.getLast(), timeNs, UNKNOWN, position));
        }
    }

    /** What a price or a row of terms under this spelling is about. A merged stock's are not its buyer's. */
    int described(int spelling) {
        List<FormerNames.Former> owners = formerOwners.of(spelling);
        return !owners.isEmpty()
                        && owners.getLast().isMerger()
                        && owners.getLast().buyer() == meaning(spelling)
                ? owners.getLast().instrument()
                : meaning(spelling);
    }

    /** Whether the name was that of a stock which has been merged into its buyer. */
    public boolean isOfBoughtStock(String name) {
        return !formerOwners.isEmpty() && described(spellings.id(name)) != id(name);
    }

    /** The same for an input of this time, even if the name has been given to another stock since. */
    public boolean isOfBoughtStock(String name, long timeNs) {
        if (isOfBoughtStock(name)) {
            return true;
        }
        FormerNames.Former span = formerOwners.ofSpelling(spellings.id(name), timeNs);
        return span != null
                && has(RuleChange.NAMES_KEEP_THEIR_COMPANY)
                && (span.isMerger()
                        || !formerOwners.mergersBefore(span.spelling(), timeNs).isEmpty());
    }

    public boolean hasChangedHands(String name) {
        return !formerOwners.of(spellings.id(name)).isEmpty();
    }

    /** Whether the name was once defined, and now stands for a symbol that was defined as another instrument. */
    public boolean wasMergedAway(String name, IntPredicate isListed) {
        int symbol = at(symbols, id(name));
        return symbol != spellings.id(name) && isListed.test(spellings.id(name)) && isListed.test(symbol);
    }

    public int idAt(String name, long timeNs) {
        return meaningAt(spellings.id(name), timeNs);
    }

    /** The instrument that a trade's name meant at the trade's own time. */
    public int id(Trade trade) {
        return idAt(trade.instrument(), trade.timeNs());
    }

    /** A name that meant the instrument at this time. It is the present symbol, unless one was lost since. */
    public String nameAt(int instrument, long timeNs) {
        FormerNames.Former name = formerOwners.ofInstrument(instrument, timeNs);
        if (name != null) {
            return spellings.name(name.spelling());
        }
        int survivor = survivor(instrument);
        if (survivor != instrument) {
            for (int step : mergerChain(instrument)) {
                FormerNames.Former onTheWay = step == survivor ? null : formerOwners.ofInstrument(step, timeNs);
                if (onTheWay != null) {
                    return spellings.name(onTheWay.spelling());
                }
            }
        }
        FormerNames.Former lost = formerOwners.ofInstrument(survivor, timeNs);
        return lost != null && lost.isWholeSpan() ? spellings.name(lost.spelling()) : name(survivor);
    }

    /** A name under which a tick of this time reaches the instrument. */
    public String nameToPrice(int instrument, long timeNs) {
        FormerNames.Former name = formerOwners.ofInstrument(instrument, timeNs);
        return name != null && name.isKept() ? spellings.name(name.spelling()) : name(instrument);
    }

    /**
     * Whether a feed's quote of this time may have been about another contract. A feed's names are read as they are now,
     * and an epoch does not say which of them a quote came under.
     */
    public boolean hadAnotherOwner(int instrument, long timeNs) {
        // Every mark asks, and a live one is spared the wait for its symbol.
        if (timeNs >= formerOwners.latestNs()) {
            return false;
        }
        FormerNames.Former own = formerOwners.ofInstrument(instrument, timeNs);
        return symbolMeantAnother(instrument, timeNs) || (own != null && own.isWholeSpan() && !own.isKept());
    }

    /** Whether the instrument's present symbol belonged to another instrument at this time. Any thread may ask. */
    public boolean symbolMeantAnother(int instrument, long timeNs) {
        FormerNames.Former name = formerOwners.ofSpelling(at(symbols, instrument), timeNs);
        return name != null && name.instrument() != instrument;
    }

    /** Every name that means the instrument now, in the same order at every replica. */
    public List<String> namesOf(int instrument) {
        return spellingsOf(instrument).stream()
                .sorted()
                .map(spellings::name)
                .filter(name -> !name.startsWith(PLACEHOLDER))
                .toList();
    }

    /** The other names of what a spelling means. A merged stock's name has none, and is none of its buyer's. On the apply thread. */
    public List<String> synonyms(int spelling) {
        int instrument = meaning(spelling);
        if (spelling < 0 || !otherSpellings.hasAny(instrument) || formerOwners.endsInMerger(spelling)) {
            return List.of();
        }
        List<String> found = new ArrayList<>(2);
        for (int other : spellingsOf(instrument)) {
            if (other != spelling
                    && !formerOwners.endsInMerger(other)
                    && !spellings.name(other).startsWith(PLACEHOLDER)) {
                found.add(spellings.name(other));
            }
        }
        found.sort(null);
        return found;
    }

    /** Makes a name that is no instrument's symbol mean a new id, which is undefined. */
    public void free(int spelling) {
        int id = spellings.intern(PLACEHOLDER + spellings.size());
        setMeaning(spelling, id);
        setSymbol(id, spelling);
    }

    /** Whether the instrument has been neither merged into another nor forgotten. */
    public boolean survives(int instrument) {
        return !spellings.isForgotten(instrument) && !isMerged(instrument);
    }

    /** The instrument itself, unless it was merged into another; or {@link #UNKNOWN} if it has been forgotten. */
    public int survivor(int instrument) {
        int last = instrument;
        while (isMerged(last)) {
            last = mergedInto(last);
        }
        for (int step = instrument; step != last; ) {
            int next = mergedInto(step);
            shortcuts.put(step, last);
            step = next;
        }
        return last >= 0 && spellings.isForgotten(last) ? UNKNOWN : last;
    }

    /** The instrument, and then each that its shares have been merged into, up to its {@link #survivor}. */
    public List<Integer> mergerChain(int instrument) {
        List<Integer> chain = new ArrayList<>(List.of(instrument));
        while (isMerged(chain.getLast())) {
            chain.add(has(RuleChange.MERGER_CHAINS) ? nextInChain(chain.getLast()) : survivor(instrument));
        }
        return chain;
    }

    /** Whether the stock, or one that it has absorbed, has bought another that still had shares of its own at this time. */
    public boolean hasBoughtSince(int stock, long timeNs) {
        return timeNs < formerOwners.latestNs()
                && formerOwners
                        .boughtSince(timeNs)
                        .anyMatch(name -> name.buyer() == stock
                                || (has(RuleChange.MERGER_CHAINS) && survivor(name.buyer()) == stock));
    }

    private boolean isMerged(int instrument) {
        return meaning(at(symbols, instrument)) != instrument;
    }

    private int mergedInto(int instrument) {
        Integer known = shortcuts.get(instrument);
        return known != null ? known : nextInChain(instrument);
    }

    /** A symbol leaves its instrument only by a merger, so it went to the survivor, wherever it has gone since. */
    private int nextInChain(int instrument) {
        int spelling = at(symbols, instrument);
        List<Integer> former = formerMeanings.getOrDefault(spelling, List.of());
        int next = former.lastIndexOf(instrument) + 1;
        return next < former.size() ? former.get(next) : meaning(spelling);
    }

    /** The spellings that mean this instrument now. On the apply thread. */
    public List<Integer> spellingsOf(int instrument) {
        List<Integer> found = new ArrayList<>(meaning(instrument) == instrument ? List.of(instrument) : List.of());
        otherSpellings.forEach(instrument, found::add);
        return found;
    }

    /** Each instrument that a name has meant, the present one first, and those that they were merged into. */
    public IntStream everyMeaning(String name) {
        int spelling = spellings.id(name);
        return IntStream.concat(
                IntStream.of(meaning(spelling)),
                formerMeanings.getOrDefault(spelling, List.of()).reversed().stream()
                        .flatMapToInt(former -> IntStream.of(former, survivor(former))));
    }

    @Override
    public int id(String name) {
        return meaning(spellings.id(name));
    }

    @Override
    public String name(int id) {
        return spellings.name(at(symbols, id));
    }

    @Override
    public int size() {
        return spellings.size();
    }

    @Override
    public boolean isForgotten(int id) {
        return spellings.isForgotten(id);
    }

    @Override
    public int intern(String name) {
        return meaning(spellings.intern(name));
    }

    /** The refusal of an input whose name, at the input's time, meant this id, which is not defined. */
    public String undefined(String name, int meant) {
        return meant == id(name)
                ? Validator.undefined(name)
                : "at that time %s was the name of another contract, which is not defined".formatted(name);
    }

    /** The present symbol of whatever the name means. */
    public String symbol(String name) {
        int id = id(name);
        return id == UNKNOWN ? name : name(id);
    }

    /** Each name that is not its instrument's symbol, with that symbol. */
    public Map<String, String> aliases() {
        return aliasesAt(Long.MAX_VALUE);
    }

    /** The same at this time, with each instrument's {@link #nameAt name then}. A merged stock counts as its buyer. */
    public Map<String, String> aliasesAt(long timeNs) {
        Map<String, String> aliases = new TreeMap<>();
        changed(meanings, symbols)
                .flatMap(id -> IntStream.of(id, at(symbols, meaningAt(id, timeNs))))
                .forEach(spelling -> {
                    int id = described(spelling) == meaning(spelling) ? meaningAt(spelling, timeNs) : meaning(spelling);
                    aliases.put(spellings.name(spelling), nameAt(id, timeNs));
                });
        aliases.entrySet()
                .removeIf(alias -> alias.getKey().equals(alias.getValue())
                        || alias.getKey().startsWith(PLACEHOLDER));
        return aliases;
    }

    public void setMeaning(int spelling, int instrument) {
        List<Integer> former = new ArrayList<>(formerMeanings.getOrDefault(spelling, List.of()));
        former.add(meaning(spelling));
        formerMeanings.put(spelling, List.copyOf(former));
        point(spelling, instrument);
    }

    private void point(int spelling, int instrument) {
        int old = meaning(spelling);
        otherSpellings.move(spelling, old == spelling ? UNKNOWN : old, instrument == spelling ? UNKNOWN : instrument);
        meanings = with(meanings, spelling, instrument);
        onChanged.run();
    }

    public void setSymbol(int instrument, int spelling) {
        symbols = with(symbols, instrument, spelling);
        onChanged.run();
    }

    private static IntStream changed(int[] meanings, int[] symbols) {
        return IntStream.range(0, Math.max(meanings.length, symbols.length))
                .filter(id -> at(meanings, id) != id || at(symbols, id) != id);
    }

    private static int at(int[] table, int id) {
        return id >= 0 && id < table.length ? table[id] : id;
    }

    private static int[] with(int[] table, int id, int value) {
        int[] grown = id < table.length ? table : Arrays.copyOf(table, id + id / 4 + 1);
        for (int next = table.length; next < grown.length; next++) {
            grown[next] = next;
        }
        grown[id] = value;
        return grown;
    }

    @Override
    public Section section() {
        return spellings.section();
    }

    /** {@code effects} hears of each restored name. */
    public Section aliasSection(Effects effects) {
        return new Section() {
            @Override
            public Items freeze() {
                int[] frozenMeanings = meanings.clone();
                int[] frozenSymbols = symbols.clone();
                Map<Integer, List<Integer>> frozenFormer = Map.copyOf(formerMeanings);
                Set<Integer> ids = new TreeSet<>(frozenFormer.keySet());
                changed(frozenMeanings, frozenSymbols).forEach(ids::add);
                return Items.of(List.copyOf(ids), (id, out) -> {
                    List<Integer> former = frozenFormer.getOrDefault(id, List.of());
                    out.varint(id)
                            .varint(at(frozenMeanings, id))
                            .varint(at(frozenSymbols, id))
                            .varint(former.size());
                    former.forEach(out::varint);
                });
            }

            @Override
            public void restore(ByteReader item) {
                int id = (int) item.varint();
                point(id, (int) item.varint());
                setSymbol(id, (int) item.varint());
                long count = item.varint();
                if (count > 0) {
                    formerMeanings.put(
                            id,
                            Stream.generate(() -> (int) item.varint())
                                    .limit(count)
                                    .toList());
                }
                effects.named(id, spellings.name(id), described(id));
            }
        };
    }
}
