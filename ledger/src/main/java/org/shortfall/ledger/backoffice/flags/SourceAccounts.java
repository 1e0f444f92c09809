package org.shortfall.ledger.backoffice.flags;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.shortfall.ledger.names.Names;

/** The accounts that a source's FIX sessions list. */
final class SourceAccounts {
    private final Names accounts;
    private final Set<String> exact = new HashSet<>();
    private final Set<String> prefixes = new HashSet<>();

    /** The accounts that have matched before, so that a fill costs no comparison of names. */
    private final BitSet matched = new BitSet();

    SourceAccounts(List<String> patterns, Names accounts) {
        this.accounts = accounts;
        for (String pattern : patterns) {
            if (pattern.endsWith("*")) {
                prefixes.add(pattern.substring(0, pattern.length() - 1));
            } else {
                exact.add(pattern);
            }
        }
    }

    boolean contains(int account) {
        if (!matched.get(account)) {
            String name = accounts.name(account);
            boolean matches = exact.contains(name);
            for (int length = 0; !matches && !prefixes.isEmpty() && length <= name.length(); length++) {
                matches = prefixes.contains(name.substring(0, length));
            }
            matched.set(account, matches);
        }
        return matched.get(account);
    }
}
