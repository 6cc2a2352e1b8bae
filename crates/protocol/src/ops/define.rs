//! The macros that turn the definitions of operations into structs and enums.

/// Defines the operations of one module, in three optional sections: those that the ledger's leader
/// takes, those that read the history, and the others. An entry has this form:
///
/// ```text
/// Name { field: Type } = TAG {
///     since: 8,                         // the cluster version that it needs, for tags from 64 on
///     is_write: false,                  // or `true if CONDITION`
///     response: Type = Response::Variant(value) => value,
///     authorize: |token| RESULT,
///     cost: REQUEST_COST,
/// }
/// ```
///
/// The expressions see the fields by reference. `Name(field: Type)` gives a tuple variant.
macro_rules! define_operations {
    (
        $(ledger { $($ledger:tt)* })?
        $(history { $($history:tt)* })?
        $(shard { $($shard:tt)* })?
    ) => {
        define_structs! { Ledger(LedgerOperation) $($($ledger)*)? }
        define_structs! { History(HistoryQuery) $($($history)*)? }
        define_structs! { Shard(Operation) $($($shard)*)? }

        /// Passes the module's entries to `collect_operations!`.
        macro_rules! list_operations {
            ($state:tt) => {
                collect_operations! {
                    $state [$($($ledger)*)?] [$($($history)*)?] [$($($shard)*)?]
                }
            };
        }
        pub(super) use list_operations;
    };
}

macro_rules! define_structs {
    (@wrap Shard $variant:expr) => { $variant };
    (@wrap $family:ident $variant:expr) => { crate::Operation::$family($variant) };
    ($family:ident($enum:ident) $(
        $(#[$attribute:meta])*
        $name:ident
        $({ $($(#[$field_attribute:meta])* $field:ident: $type:ty),* $(,)? })?
        $(($only_field:ident: $only_type:ty))?
        = $tag:literal {
            $(since: $since:literal,)?
            is_write: $is_write:literal $(if $condition:expr)?,
            response: $response:ty = $pattern:pat => $value:expr,
            authorize: |$token:pat_param| $authorize:expr,
            cost: $cost:expr,
        }
    )*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, serde::Deserialize)]
        pub struct $name {
            $($($(#[$field_attribute])* pub $field: $type,)*)?
            $(pub $only_field: $only_type,)?
        }

        /// These take the fields one by one, since the enums hold no struct.
        #[allow(unused_variables, clippy::ptr_arg, clippy::borrowed_box)]
        impl $name {
            pub(super) const REQUIRED_VERSION: crate::ClusterVersion =
                super::get_required_version($tag, &[$($since)?]);

            pub(super) fn check_is_write($($($field: &$type),*)? $($only_field: &$only_type)?) -> bool {
                $is_write $(&& $condition)?
            }

            pub(super) fn authorize_fields(
                $token: &crate::TokenInfo,
                $($($field: &$type),*)? $($only_field: &$only_type)?
            ) -> Result<(), crate::RequestError> {
                $authorize
            }

            pub(super) fn estimate_field_cost(
                $($($field: &$type),*)? $($only_field: &$only_type)?
            ) -> super::RequestCost {
                let is_write = Self::check_is_write($($($field),*)? $($only_field)?);
                $cost.with_write_priority(is_write)
            }
        }

        impl super::Operation for $name {
            type Response = $response;
            const TAG: u32 = $tag;
            const IS_WRITE: bool = $is_write;

            fn authorize(&self, token: &crate::TokenInfo) -> Result<(), crate::RequestError> {
                Self::authorize_fields(token, $($(&self.$field),*)? $(&self.$only_field)?)
            }

            fn estimate_cost(&self) -> super::RequestCost {
                Self::estimate_field_cost($($(&self.$field),*)? $(&self.$only_field)?)
            }

            #[allow(unreachable_patterns)]
            fn parse_response(response: crate::Response) -> Option<$response> {
                match response {
                    $pattern => Some($value),
                    _ => None,
                }
            }
        }

        impl From<$name> for crate::Operation {
            fn from($name { $($($field),*)? $($only_field)? }: $name) -> Self {
                define_structs!(@wrap $family crate::$enum::$name $({ $($field),* })? $(($only_field))?)
            }
        }
    )*};
}

/// Gathers the entries of the listed modules, each with its module, and defines the enums.
macro_rules! collect_operations {
    ($first:ident $(, $module:ident)*) => {
        super::$first::list_operations! { ([$first $($module)*] [] [] []) }
    };
    (
        ([$module:ident $next:ident $($rest:ident)*] [$($ledger:tt)*] [$($history:tt)*] [$($shard:tt)*])
        $new_ledger:tt $new_history:tt $new_shard:tt
    ) => {
        super::$next::list_operations! {(
            [$next $($rest)*]
            [$($ledger)* $module $new_ledger]
            [$($history)* $module $new_history]
            [$($shard)* $module $new_shard]
        )}
    };
    (
        ([$module:ident] [$($ledger:tt)*] [$($history:tt)*] [$($shard:tt)*])
        $new_ledger:tt $new_history:tt $new_shard:tt
    ) => {
        define_enum! {
            /// An operation that the ledger's leader takes.
            LedgerOperation [] $($ledger)* $module $new_ledger
        }
        define_enum! {
            /// A read of the shard's history.
            HistoryQuery [] $($history)* $module $new_history
        }
        define_enum! {
            /// Any operation of a shard. See [`crate::ops`].
            #[serde(remote = "Self")]
            Operation [Ledger(LedgerOperation), History(HistoryQuery)] $($shard)* $module $new_shard
        }
    };
}

/// Defines an enum whose methods call the definition of each variant, or its nested enum.
macro_rules! define_enum {
    (
        $(#[$enum_attribute:meta])*
        $enum:ident [$($family:ident($nested:ident)),*]
        $($module:ident [$(
            $(#[$attribute:meta])*
            $name:ident
            $({ $($(#[$field_attribute:meta])* $field:ident: $type:ty),* $(,)? })?
            $(($only_field:ident: $only_type:ty))?
            = $tag:literal $definition:tt
        )*])*
    ) => {
        // The derived code writes the fields alone. `Operation` writes the tag before them.
        #[derive(Clone, Debug, PartialEq, Eq, Serialize)]
        #[serde(untagged)]
        $(#[$enum_attribute])*
        pub enum $enum {
            $($family($nested),)*
            $($(
                $(#[$attribute])*
                $name $({ $($(#[$field_attribute])* $field: $type),* })? $(($only_type))?,
            )*)*
        }

        impl $enum {
            /// The names of the variants.
            pub const NAMES: &[&str] = &[$(stringify!($family),)* $($(stringify!($name),)*)*];

            pub const fn get_tag(&self) -> u32 {
                match self {
                    $(Self::$family(nested) => nested.get_tag(),)*
                    $($(Self::$name { .. } => $tag,)*)*
                }
            }

            /// Returns the cluster version that the shard must have activated.
            pub const fn get_required_version(&self) -> ClusterVersion {
                match self {
                    $(Self::$family(nested) => nested.get_required_version(),)*
                    $($(Self::$name { .. } => super::$module::$name::REQUIRED_VERSION,)*)*
                }
            }

            /// See [`super::Operation::IS_WRITE`].
            pub fn is_write(&self) -> bool {
                match self {
                    $(Self::$family(nested) => nested.is_write(),)*
                    $($(Self::$name $({ $($field),* })? $(($only_field))? => {
                        super::$module::$name::check_is_write($($($field),*)? $($only_field)?)
                    })*)*
                }
            }

            /// Fails unless `token` may send the operation.
            pub fn authorize(&self, token: &TokenInfo) -> Result<(), RequestError> {
                match self {
                    $(Self::$family(nested) => nested.authorize(token),)*
                    $($(Self::$name $({ $($field),* })? $(($only_field))? => {
                        super::$module::$name::authorize_fields(token, $($($field),*)? $($only_field)?)
                    })*)*
                }
            }

            pub fn estimate_cost(&self) -> RequestCost {
                match self {
                    $(Self::$family(nested) => nested.estimate_cost(),)*
                    $($(Self::$name $({ $($field),* })? $(($only_field))? => {
                        super::$module::$name::estimate_field_cost($($($field),*)? $($only_field)?)
                    })*)*
                }
            }

            /// Decodes the next element of `sequence` as the fields of the operation with `tag`.
            /// Returns `None` if the enum has no such variant.
            fn decode_fields<'de, A: SeqAccess<'de>>(
                tag: u32,
                sequence: &mut A,
            ) -> Result<Option<Operation>, A::Error> {
                match tag {
                    $($($tag => Ok(sequence.next_element::<super::$module::$name>()?.map(Into::into)),)*)*
                    _ => {
                        $(if let Some(operation) = $nested::decode_fields(tag, sequence)? {
                            return Ok(Some(operation));
                        })*
                        Ok(None)
                    }
                }
            }

            /// One bit for each tag in use. A repeated tag fails the build.
            const TAG_SET: u128 = {
                let parts = [$($nested::TAG_SET,)* $($(1 << $tag,)*)*];
                let (mut set, mut index) = (0, 0);
                while index < parts.len() {
                    assert!(set & parts[index] == 0, "two operations have the same tag");
                    (set, index) = (set | parts[index], index + 1);
                }
                set
            };
        }
    };
}
