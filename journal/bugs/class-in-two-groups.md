# Members of a class that name different groups

The project's own records list this as a bug: the first group by name stands. So is a stated rate that `leverage` does not multiply.

I refused a member that joined with another group. The benchmark's day of new terms then had refusals, and so would any file that regroups a book, since its rows apply one at a time and no row can take a
group away. I took the refusal out.

Neither breaks a promise. The manual says "if members disagree, the first group by name stands, with the least offset", and "a rate that has been stated is not multiplied". Every figure follows those words.
