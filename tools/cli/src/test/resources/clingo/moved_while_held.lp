departs(P, D, T) :- scan(P, D, T, _, "depart", _, _).
released(P, A, T) :- departs(P, _, T), customs(P, _, A, "hold"), customs(P, _, B, "release"),
                     A < B, B < T.
#show row(P, D, T) : departs(P, D, T), customs(P, _, A, "hold"), A < T, not released(P, A, T),
                     T - 1 <= through.
