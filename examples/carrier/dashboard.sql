-- What a dashboard asks of the tables that `tallymark connect postgres` keeps.
\echo How far the tables are complete
select program, complete_through from tallymark._progress order by program;

\echo Open cases, by depot and service level
select depot, level, count(*) as cases, min(due) as oldest
from tallymark.cases_open_now group by depot, level order by depot, level;

\echo Alerts of each day, and how many of those parcels have turned up
-- A case also closes when it is written off after 14 days, and when an edit takes it away, which needs no close.
select a.due::date as day, count(*) as alerts, count(found.parcel) as closed
from tallymark.alert a
  left join (select distinct parcel, due from tallymark.cases_open
             where change = 'delete' and at < due + interval '336 hours'
               and jsonb_array_length(_seal -> 'needs') > 0) found using (parcel, due)
group by day order by day;

\echo Likely alerts that a silent depot holds back
select count(*) as held from tallymark.alert_held;
