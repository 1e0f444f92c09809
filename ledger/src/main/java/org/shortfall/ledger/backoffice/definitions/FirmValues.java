package org.shortfall.ledger.backoffice.definitions;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Dividend;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.service.FirmState;

/**
 * The firm-wide values that stand in this shard, taken on the apply thread. It has only those that a resend can always put right, so
 * it leaves out actions that have taken effect, which a statement checks, and prices, which each shard takes by itself.
 */
public final class FirmValues {
    private static final Set<TermColumn> COMPARED = TermColumn.where(
            TermColumn.ofInstruments(), column -> column != TermColumn.PRICE && column != TermColumn.GOOD_UNTIL);

    private static final String EXCEPTED = "excepted";

    private final Set<Integer> excepted;
    private final int shard;
    private final boolean isRecovering;
    private final List<String> awaited;
    private final Map<String, Supplier<Object>> instruments = new HashMap<>();
    private final Map<String, Object> others = new HashMap<>();

    /** An excepted instrument and its options agree only if the other shard knows them as excepted too, and so will flag them */
    public FirmValues(Sections state, List<String> excepted) {
        this.excepted = excepted.stream()
                .map(state.names.instruments()::id)
                .filter(state.instruments::isListed)
                .collect(Collectors.toSet());
        shard = state.progress.tag().shard();
        isRecovering = state.recoveries.isOpen();
        awaited = isRecovering ? state.lostNames.awaited() : List.of();
        state.instruments.forEachListed(id -> {
            if (!state.names.instruments().isForgotten(id)
                    && state.names.instruments().survivor(id) == id) {
                addInstrument(state, id, state.names.instruments().name(id));
            }
        });
        // A shard that has lost a change of symbol knows the instrument only by a former name.
        state.names.instruments().aliases().forEach((alias, symbol) -> {
            Supplier<Object> value = instruments.get(symbol);
            if (value != null) {
                instruments.put(alias, value);
            }
        });
        // A name that this shard awaits can agree only with a shard that has excepted it.
        awaited.forEach(name -> instruments.putIfAbsent(name, () -> EXCEPTED));
        state.calendar.toCome().stream()
                .filter(split ->
                        !this.excepted.contains(state.names.instruments().id(split.instrument())))
                .forEach(split -> others.merge(
                        "the coming splits of " + split.instrument(),
                        List.of(split.effectiveNs(), (double) split.newShares() / split.oldShares()),
                        List::of));
        state.instruments
                .schedules
                .inForce()
                .forEach((name, schedule) -> others.put(
                        "schedule " + name,
                        List.of(
                                schedule.minimumEquity(),
                                byName(state, schedule.byInstrument()),
                                byName(state, schedule.byClass()),
                                new TreeMap<>(schedule.byLabel()),
                                schedule.ofAll())));
        state.instruments.span.readings().forEach((house, reading) -> others.put("the SPAN file of " + house, reading));
    }

    private void addInstrument(Sections state, int id, String name) {
        if (excepted.contains(id)
                || (state.instruments.isOption(id)
                        && excepted.contains(state.instruments.get(id).terms().underlying()))) {
            instruments.put(name, () -> EXCEPTED);
            return;
        } else if (state.adjustments.isSettled(id)) {
            instruments.put(name, () -> "settled");
            return;
        }
        Instrument terms = state.instruments.given(id);
        Object vector = state.instruments.get(id).scenarios();
        List<String> formerOwners = formerOwners(state, id, name);
        // An option that is defined again after its stock's action looks like one that was listed in the new terms.
        boolean owesTerms = state.owedTerms.has(id);
        instruments.put(name, () -> {
            InstrumentChange row = InstrumentChange.of(terms);
            Restatements restatements = new Restatements(state);
            return List.of(
                    name,
                    formerOwners,
                    owesTerms,
                    COMPARED.stream()
                            .map(column -> restatements.meaning(column, row))
                            .toList(),
                    vector);
        });
        PriceOverride override = state.adjustments.of(id).override();
        if (override != null) {
            // One price may be in the old shares in one shard, and in the new shares in another.
            others.put(
                    "the override of " + name,
                    state.versions.has(RuleChange.RESTORED_STATE_NEEDS_EVIDENCE)
                            ? state.adjustments.of(id).mark(0)
                            : override.price());
        }
        if (state.dividends.anyOf(id)) {
            long nowNs = state.calendar.nowNs();
            Map<Long, Long> coming = state.dividends
                    .near(id, nowNs, Long.MAX_VALUE)
                    .filter(dividend -> dividend.exTimeNs() > nowNs)
                    .collect(Collectors.toMap(Dividend::exTimeNs, Dividend::amount, Long::sum, TreeMap::new));
            coming.values().removeIf(total -> total == 0);
            if (!coming.isEmpty()) {
                others.put("the coming dividends of " + name, coming);
            }
        }
    }

    /**
     * The present symbols of the others that have had this one. In a shard that has lost a ticker's change of hands, it still means its
     * old owner, whose terms may be the same. Options are left out, as splits hand their symbols on.
     */
    private static List<String> formerOwners(Sections state, int id, String symbol) {
        InstrumentNames names = state.names.instruments();
        return state.instruments.isOption(id)
                ? List.of()
                : names.everyMeaning(symbol)
                        .filter(owner -> owner != id && state.instruments.isListed(owner) && names.survives(owner))
                        .mapToObj(names::name)
                        .distinct()
                        .sorted()
                        .toList();
    }

    /** Each shard numbers instruments by itself. */
    private static Map<String, Object> byName(Sections state, Map<Integer, ?> byId) {
        Map<String, Object> named = new TreeMap<>();
        byId.forEach((id, value) -> named.put(state.names.instruments().name(id), value));
        return named;
    }

    /** On any thread. */
    public FirmState fingerprints() {
        FirmState all = new FirmState(shard, isRecovering, new HashMap<>(), new HashMap<>(), awaited);
        instruments.forEach((name, value) -> all.instruments().put(name, fingerprint(value.get())));
        others.forEach((name, value) -> all.others().put(name, fingerprint(value)));
        return all;
    }

    /** An enum's own hash code differs from one process to the next. */
    private static long fingerprint(Object value) {
        CRC32C checksum = new CRC32C();
        checksum.update(value.toString().getBytes(StandardCharsets.UTF_8));
        return checksum.getValue();
    }
}
