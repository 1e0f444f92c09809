package org.shortfall.ledger.identity;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.ledger.names.Names;
import org.shortfall.model.NumberedId;
import org.shortfall.protocol.Original;
import org.shortfall.protocol.SavedNumbers;

/**
 * Finds which of some numbers this shard has saved itself, and not only heard of. One whose original can't be known counts as saved.
 * It is made on the apply thread, and finished on any, once a fill index has answered.
 */
public final class NumberSearch {
    private final List<NumberedId> saved = new ArrayList<>();
    private final List<NumberedId> older = new ArrayList<>();
    private final List<Lookup> lookups = new ArrayList<>();

    public NumberSearch(List<NumberedId> numbers, Identities identities, Names sources) {
        for (NumberedId id : numbers) {
            int source = sources.id(id.source());
            if (source == Names.UNKNOWN
                    || !(identities.isTaken(source, id.sequence()) || identities.isClosed(source))) {
                continue;
            }
            Original original = identities.original(source, id.sequence());
            if (original == null && isAnothers(identities.ifNotIndexed(source, id.sequence()))) {
                older.add(id);
                lookups.add(identities.lookup(source, id.sequence()));
            } else if (original == null || !isAnothers(original)) {
                saved.add(id);
            }
        }
    }

    public List<Lookup> lookups() {
        return lookups;
    }

    /** {@code found} answers the {@link #lookups}. */
    public SavedNumbers finish(List<Original> found) {
        List<NumberedId> all = new ArrayList<>(saved);
        for (int i = 0; i < older.size(); i++) {
            if (!isAnothers(found.get(i))) {
                all.add(older.get(i));
            }
        }
        return new SavedNumbers(all);
    }

    private static boolean isAnothers(Original original) {
        return original.equals(Original.Missing.ELSEWHERE);
    }
}
