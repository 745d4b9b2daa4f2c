inside(I, C, T, T) :- packed(I, C, _, T).
inside(I, O, T, U) :- inside(I, C, T, L), packed(C, O, _, U), L <= U, U <= T + 6 * hour.
carried(P, T) :- seen(P, T), inside(P, C, F, L), T <= F, seen(C, U), L < U, U <= T + day.
#show row(P, T) : under_way(P, _, T), not seen_again(P, T), not carried(P, T), T + day <= through.
