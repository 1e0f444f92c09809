package org.shortfall.ledger.backoffice.openings;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.ledger.backoffice.flags.LookAlikes;
import org.shortfall.ledger.names.Names;

/** Books whose names differ only as a spreadsheet may have changed them. It is not stored, as it follows from the names. */
final class AlikeBooks {
    /** Only so many spellings of one name are compared, so that a row's cost is bounded. */
    private static final int MOST = 8;

    private final Names books;
    private final Map<String, List<Integer>> byPlainName = new HashMap<>();
    private final List<List<Integer>> byBook = new ArrayList<>();

    AlikeBooks(Names books) {
        this.books = books;
    }

    List<Integer> othersLike(int book) {
        while (byBook.size() < books.size()) {
            List<Integer> alike =
                    byPlainName.computeIfAbsent(LookAlikes.plain(books.name(byBook.size())), _ -> new ArrayList<>(1));
            if (alike.size() < MOST) {
                alike.add(byBook.size());
            }
            byBook.add(alike);
        }
        List<Integer> alike = byBook.get(book);
        return alike.size() == 1
                ? List.of()
                : alike.stream().filter(other -> other != book).toList();
    }
}
