% Here the solver does the work: the one stable model is the temporally stratified one.
wanted(D, T) :- overdue(_, D, _, T).
page(D, T) :- wanted(D, T), not muted(D, T).
muted(D, T) :- wanted(D, T), page(D, S), T - hour <= S, S < T.
#show row(D, T) : page(D, T), T - 1 <= through.
