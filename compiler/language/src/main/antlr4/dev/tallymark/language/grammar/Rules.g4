// Schemas and programs. Atoms and calls look alike, as do grouped subgoals and grouped
// expressions, so the grammar reads each pair as one form and the tree builder tells them apart:
// that needs no backtracking, and the builder can say what was wanted.
grammar Rules;

// `min` or `max` as a function of several arguments; see Extrema.
// The others are names that mean something only in some places; see ContextualKeywords.
tokens { EXTREMUM, CONDITIONAL, DISTINCT, MEDIAN, PERCENTILE, TOP }

@lexer::members {
/** Tells `.state held` from the end of a rule that is followed by `state(...)` or `stateful`. */
private boolean wordEnds() {
  int next = _input.LA(1);
  return next != '(' && next != '_' && next != '?' && !Character.isLetterOrDigit(next);
}
}

@parser::members {
/** Tells a word after a declaration from the head of the next rule. */
private boolean isHint() {
  return _input.LA(2) != LPAREN && _input.LA(2) != LBRACE;
}
}

file : statement* EOF ;

statement
  : kind=(DECL | STATE | STREAM | STATIC | REFERENCE) IDENT (',' IDENT)*
    '(' (column (',' column)*)? ')' hint*                                       # declaration
  | TYPE IDENT ('<:' parent=IDENT | '=' members+=IDENT ('|' members+=IDENT)*)?  # type
  | kind=(NUMBER_TYPE | SYMBOL_TYPE) IDENT                                      # oldType
  | kind=(INPUT | OUTPUT | PRINTSIZE) IDENT (',' IDENT)*
    ('(' (option (',' option)*)? ')')?                                          # io
  | IMPORT IDENT (',' IDENT)*                                                   # imports
  | LATE (IDENT (',' IDENT)*)? constant?                                        # late
  | PRAGMA STRING STRING?                                                       # pragma
  | PLAN order (',' order)*                                                     # plan
  | head (',' head)* ('<=' subsumer=atom)? (':-' body)? '.'                     # clause
  ;

column : word ':' type=IDENT roles+=IDENT* ('=' constant roles+=IDENT*)? ;
constant : minus='-'? value=(STRING | INTEGER | UNSIGNED | FLOAT | DURATION) ;
hint : {isHint()}? IDENT DURATION? ;
option : IDENT '=' value=(STRING | IDENT | INTEGER | TRUE | FALSE) ;
order : INTEGER ':' '(' (INTEGER (',' INTEGER)*)? ')' ;
word : IDENT | COUNT | SUM | MIN | MAX | MEAN ;

head : sign=('+' | '-')? atom ('@' expr)? ;
atom : IDENT ('(' (expr (',' expr)*)? ')' | open='{' (field (',' field)*)? '}') ;
field : word ':' expr ;

body : conjunction (';' conjunction)* ;
conjunction : goal (',' goal)* ;
goal
  : '!' '{' body '}'                                                            # noneOf
  | '!' goal                                                                    # not
  | value=(TRUE | FALSE)                                                        # truth
  | expr (op=('@' | '=' | '!=' | '<' | '<=' | '>' | '>=') expr)?                # plain
  ;

// From tightest to loosest, as in Soufflé.
expr
  : <assoc=right> expr op='^' expr                                              # binary
  | op=('-' | 'bnot' | 'lnot') expr                                             # unary
  | expr op=('*' | '/' | '%') expr                                              # binary
  | expr op=('+' | '-') expr                                                    # binary
  | expr op=('bshl' | 'bshr' | 'bshru') expr                                    # binary
  | expr op='band' expr                                                         # binary
  | expr op='bxor' expr                                                         # binary
  | expr op='bor' expr                                                          # binary
  | expr op='land' expr                                                         # binary
  | expr op='lxor' expr                                                         # binary
  | expr op='lor' expr                                                          # binary
  | '(' body ')'                                                                # group
  | op=EXTREMUM '(' expr (',' expr)+ ')'                                        # extremum
  | CONDITIONAL '(' goal ',' expr ',' expr ')'                                  # conditional
  | (op=(COUNT | SUM | MIN | MAX | MEAN | MEDIAN) DISTINCT?
    | op=(PERCENTILE | TOP) '(' rank=(INTEGER | FLOAT) ')') expr? ':' ('{' body '}' | atom) # aggregate
  | atom                                                                        # application
  | token=(IDENT | '_' | STRING | INTEGER | UNSIGNED | FLOAT | DURATION | ADDRESS) # leaf
  ;

DECL : '.decl' {wordEnds()}? ;
STATE : '.state' {wordEnds()}? ;
STREAM : '.stream' {wordEnds()}? ;
STATIC : '.static' {wordEnds()}? ;
REFERENCE : '.reference' {wordEnds() && _input.LA(1) != '{'}? ;
TYPE : '.type' {wordEnds()}? ;
NUMBER_TYPE : '.number_type' {wordEnds()}? ;
SYMBOL_TYPE : '.symbol_type' {wordEnds()}? ;
INPUT : '.input' {wordEnds()}? ;
OUTPUT : '.output' {wordEnds()}? ;
PRINTSIZE : '.printsize' {wordEnds()}? ;
IMPORT : '.import' {wordEnds() && _input.LA(1) != '{'}? ;
// `.late{` is the end of one rule and the head of the next.
LATE : '.late' {wordEnds() && _input.LA(1) != '{'}? ;
PRAGMA : '.pragma' {wordEnds()}? ;
PLAN : '.plan' {wordEnds()}? ;

COUNT : 'count' ;
SUM : 'sum' ;
MIN : 'min' ;
MAX : 'max' ;
MEAN : 'mean' ;
TRUE : 'true' ;
FALSE : 'false' ;
LPAREN : '(' ;
RPAREN : ')' ;
LBRACE : '{' ;
RBRACE : '}' ;
DOT : '.' ;
COMMA : ',' ;
COLON : ':' ;
IF : ':-' ;
MINUS : '-' ;
AT : '@' ;
WILDCARD : '_' ;

// Soufflé's other features are recognized only so that they can be refused by name.
OTHER_DIRECTIVE
  : '.' ('comp' | 'init' | 'override' | 'functor' | 'lattice' | 'include' | 'once' | 'limitsize')
    {wordEnds()}? ;
PREPROCESSOR : '#' [ \t]* [a-z]+ ;
CHOICE_DOMAIN : 'choice-domain' ;

IDENT : [a-zA-Z_?] [a-zA-Z0-9_?]* ;
INTEGER : DIGITS | '0x' [0-9a-fA-F]+ | '0b' [01]+ ;
UNSIGNED : INTEGER 'u' ;
FLOAT : DIGITS '.' DIGITS ;
DURATION : DIGITS ('ms' | 's' | 'm' | 'h' | 'd') ;
ADDRESS : DIGITS '.' DIGITS '.' DIGITS '.' DIGITS ;
STRING : '"' CHARACTER* '"' ;

SPACE : [ \t\r\n\f\u000B\uFEFF]+ -> skip ;
LINE_COMMENT : '//' ~[\r\n]* -> skip ;
BLOCK_COMMENT : COMMENT_START '*'+ '/' -> skip ;

// Every input has tokens; the parser reports these.
BAD_NUMBER : DIGITS ('.' DIGITS)? [a-zA-Z] [a-zA-Z0-9]* ;
OPEN_STRING : '"' CHARACTER* ;
OPEN_COMMENT : COMMENT_START '*'* EOF ;
STRAY : . ;

fragment DIGITS : [0-9]+ ;
fragment CHARACTER : '\\' ~[\r\n] | ~["\\\r\n] ;
fragment COMMENT_START : '/*' (~'*' | '*'+ ~[*/])* ;
